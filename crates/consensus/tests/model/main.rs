//! Exhaustive checks of the real proposer, acceptor, read rule and merge on small sets.
//!
//! Each check explores a scenario twice: as the protocol is, where every invariant must hold, and
//! with one safeguard removed, where the checker must find a violation.

mod client;
mod member;
mod moves;
mod scenario;
mod start_numbers;
mod system;

use barrow_consensus::Quorums;
use stateright::{Checker, HasDiscoveries, Model};

use client::Operation::{Append, DurableRead, MarkCommit, Read, Refuse};
use client::Script;
use member::Loss::{Rollback, Wipe};
use scenario::{Scenario, Weakening};
use system::SAFETY;

/// 8 and 9 of 12 scaled down: `2f` and `2f + 1` of `3f` members, for `f = 1` instead of 4.
const THREE_MEMBERS: Quorums = Quorums { member_count: 3, read: 2, write: 3 };
/// The smallest set in which a change can also commit without one member.
const FOUR_MEMBERS: Quorums = Quorums { member_count: 4, read: 3, write: 3 };

fn assert_safe(scenario: &Scenario) {
    let checker = scenario.clone().checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_caught(scenario: &Scenario, weakening: Weakening) {
    let weakened = Scenario { weakening: Some(weakening), ..scenario.clone() };
    let checker = weakened.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    assert!(checker.discovery(SAFETY).is_some(), "{weakening:?} violated no invariant");
}

#[test]
fn concurrent_changes_and_a_read_are_linearizable() {
    let scenario = Scenario::new(THREE_MEMBERS, [Append, Append, Read].map(Script::new));
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::MinorityWriteQuorum);
}

#[test]
fn change_that_skips_the_prepare_phase_is_linearizable() {
    let continued = Script::new(Append).continue_round_of(0);
    let scripts = [Script::new(Append), continued, Script::new(Append)];
    let scenario = Scenario::new(FOUR_MEMBERS, scripts);
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::AcceptIgnoresPromise);
}

#[test]
fn copies_of_a_minority_proposal_do_not_satisfy_a_read() {
    let scripts = [
        Script::new(Append),
        Script::new(Append).start_after(0),
        Script::new(Read).start_after(0).limit_rounds(0),
    ];
    let scenario = Scenario { copy_count: 2, ..Scenario::new(FOUR_MEMBERS, scripts) };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::CopiesVote);
}

#[test]
fn read_of_a_commit_mark_is_linearizable() {
    let create_scenario = |third, fourth| {
        let scripts = [
            Script::new(Append),
            Script::new(MarkCommit).start_after(0),
            Script::start_after(third, 1),
            Script::start_after(fourth, 2),
        ];
        Scenario::new(FOUR_MEMBERS, scripts)
    };
    let (append, read) = (Script::new(Append), Script::new(Read).limit_rounds(0));
    assert_safe(&create_scenario(append, read));
    assert_safe(&create_scenario(read, append));
    assert_caught(&create_scenario(read, append), Weakening::CommitMarkWithoutQuorum);
}

#[test]
fn refusal_fences_an_earlier_minority_proposal() {
    let scripts =
        [Script::new(Append), Script::new(Refuse).start_after(0), Script::new(Read).start_after(1)];
    let scenario = Scenario::new(FOUR_MEMBERS, scripts);
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::RefusalOnlyReads);
    assert_caught(&scenario, Weakening::TimeoutIsDefinite);
}

#[test]
fn retry_never_applies_a_change_whose_outcome_has_left_the_log() {
    let scripts = [Script::new(Append).limit_rounds(2), Script::new(Append)];
    let scenario = Scenario::new(THREE_MEMBERS, scripts);
    assert_safe(&scenario);
    let scenario = Scenario { log_capacity: 1, ..scenario };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::RetryAfterExpiry);
}

/// The readers have no rounds, as if their retries outlasted the change.
#[test]
fn reads_never_preempt_a_change() {
    let [read, durable_read] = [Read, DurableRead].map(|it| Script::new(it).limit_rounds(0));
    let scenario = Scenario::new(THREE_MEMBERS, [Script::new(Append), read, durable_read]);
    let scenario = Scenario { forbids_rejections: true, ..scenario };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::ReadsAlwaysWriteBack);
}

#[test]
fn rolled_back_members_catch_up_before_they_vote() {
    let scripts = [Script::new(Append), Script::new(Read).start_after(0).limit_rounds(0)];
    let scenario = Scenario { losses: vec![Rollback; 2], ..Scenario::new(THREE_MEMBERS, scripts) };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::NoCatchUp);
}

#[test]
#[ignore = "explores 7.6 million states"]
fn change_survives_the_rollback_of_every_member_in_turn() {
    let scripts = [Script::new(Append), Script::new(Read).start_after(0)];
    let scenario = Scenario { losses: vec![Rollback; 3], ..Scenario::new(THREE_MEMBERS, scripts) };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::ReadCatchUpPermitsWrites);
}

#[test]
fn durable_read_survives_a_rollback() {
    let scripts = [
        Script::new(Append),
        Script::new(DurableRead).start_after(0),
        Script::new(Read).start_after(1).limit_rounds(0),
    ];
    let scenario = Scenario { losses: vec![Rollback], ..Scenario::new(THREE_MEMBERS, scripts) };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::WriteQuorumEqualsReadQuorum);
}

#[test]
fn blank_member_stays_blank_when_it_crashes_during_catch_up() {
    let scripts = [Script::new(Append), Script::new(Read).start_after(0)];
    let scenario = Scenario {
        losses: vec![Wipe; 2],
        concurrent_loss_limit: 2,
        ..Scenario::new(THREE_MEMBERS, scripts)
    };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::NoBlankMarker);
}

#[test]
fn paused_proposer_does_not_count_replies_of_members_wiped_since() {
    let scripts = [Script::new(Append), Script::new(Read).start_after(0).limit_rounds(0)];
    let scenario = Scenario { losses: vec![Wipe; 2], ..Scenario::new(FOUR_MEMBERS, scripts) };
    assert_safe(&scenario);
    assert_caught(&scenario, Weakening::NoStartVectors);
}
