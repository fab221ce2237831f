//! The threads and the memory that the disks of one node share.
//!
//! Each disk has a guaranteed amount of a [`Budget`], which no other disk can use. Beyond that it
//! borrows from a common remainder, but only in proportion to what is still free there. One busy disk
//! can therefore borrow much, and hung disks, which never return what they hold, always leave some.

use std::sync::Arc;

use barrow_types::Limit;
use parking_lot::Mutex;

/// The sum of the guaranteed threads, unless the node has more than 60 disks.
const GUARANTEED_THREAD_COUNT: Limit<u64> = Limit::new(240, 0);
/// For each kind of job. With two, a disk starts the next transfer before the previous one ends.
const MIN_GUARANTEED_THREADS_PER_ACCOUNT: u64 = 2;
const SHARED_THREAD_COUNT: Limit<u64> = Limit::new(96, 8);
/// Queued records get this fraction of the memory, so that shards cannot crowd them out.
const RECORD_MEMORY_DIVISOR: u64 = 8;
/// Optional demand leaves this fraction of the common remainder to required demand.
const REQUIRED_RESERVE_DIVISOR: u64 = 4;
/// The memory of a disk that belongs to no node, as for a command that inspects it.
const STANDALONE_MEMORY_BYTES: u64 = 4 << 30;

/// One resource of a node.
struct Budget {
    /// Of each account.
    guaranteed: u64,
    shared: u64,
    /// What all accounts hold beyond their guarantees.
    borrowed: Mutex<u64>,
}

impl Budget {
    /// Divides half of `total` equally among `account_count` accounts, and shares the rest.
    fn from_total(total: u64, account_count: u64) -> Arc<Self> {
        let guaranteed = total / 2 / account_count;
        Arc::new(Self { guaranteed, shared: total / 2, borrowed: Mutex::new(0) })
    }
}

/// How much a disk depends on getting more of a resource.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Demand {
    /// Without it, an operation would wait or fail.
    Required,
    /// It only makes the disk more efficient.
    Optional,
}

/// What one disk holds of a [`Budget`].
#[derive(Clone)]
pub(crate) struct Account {
    budget: Arc<Budget>,
    /// It is locked after `Budget::borrowed`.
    used: Arc<Mutex<u64>>,
}

impl Account {
    fn new(budget: &Arc<Budget>) -> Self {
        Self { budget: budget.clone(), used: Arc::default() }
    }

    pub fn get_used(&self) -> u64 {
        *self.used.lock()
    }

    /// Returns whether the disk may take `amount` more.
    pub fn can_charge(&self, amount: u64, demand: Demand) -> bool {
        let Budget { guaranteed, shared, borrowed } = &*self.budget;
        let mut free = shared.saturating_sub(*borrowed.lock());
        if demand == Demand::Optional {
            free = free.saturating_sub(shared / REQUIRED_RESERVE_DIVISOR);
        }
        self.get_used() + amount <= guaranteed + free / 2
    }

    /// Takes `amount`, even beyond the budget. Callers ask [`Self::can_charge`] first.
    pub fn charge(&self, amount: u64) -> Charge {
        let mut charge = Charge { account: self.clone(), amount: 0 };
        charge.set_amount(amount);
        charge
    }

    pub fn try_charge(&self, amount: u64) -> Option<Charge> {
        self.can_charge(amount, Demand::Required).then(|| self.charge(amount))
    }
}

/// An amount that returns to its [`Account`] when this is dropped.
pub(crate) struct Charge {
    account: Account,
    amount: u64,
}

impl Charge {
    pub fn get_account(&self) -> &Account {
        &self.account
    }

    pub fn get_amount(&self) -> u64 {
        self.amount
    }

    pub fn set_amount(&mut self, amount: u64) {
        let Budget { guaranteed, borrowed, .. } = &*self.account.budget;
        let mut borrowed = borrowed.lock();
        let mut used = self.account.used.lock();
        *borrowed -= used.saturating_sub(*guaranteed);
        *used = *used + amount - std::mem::replace(&mut self.amount, amount);
        *borrowed += used.saturating_sub(*guaranteed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_amount(0);
    }
}

/// The budgets of one node.
#[derive(Clone)]
pub struct NodeBudget {
    threads: Arc<Budget>,
    shard_bytes: Arc<Budget>,
    record_bytes: Arc<Budget>,
}

impl NodeBudget {
    /// Shares the node's threads and `memory_bytes` among `disk_count` disks.
    pub fn new(disk_count: usize, memory_bytes: u64) -> Self {
        let disk_count = disk_count.max(1) as u64;
        let guaranteed = GUARANTEED_THREAD_COUNT.get() / (2 * disk_count);
        let threads = Budget {
            guaranteed: guaranteed.max(MIN_GUARANTEED_THREADS_PER_ACCOUNT),
            shared: SHARED_THREAD_COUNT.get(),
            borrowed: Mutex::new(0),
        };
        let record_bytes = memory_bytes / RECORD_MEMORY_DIVISOR;
        Self {
            threads: Arc::new(threads),
            shard_bytes: Budget::from_total(memory_bytes - record_bytes, disk_count),
            record_bytes: Budget::from_total(record_bytes, disk_count),
        }
    }

    pub(crate) fn open_accounts(&self) -> DiskAccounts {
        DiskAccounts {
            node: self.clone(),
            metadata_threads: Account::new(&self.threads),
            transfer_threads: Account::new(&self.threads),
            shard_bytes: Account::new(&self.shard_bytes),
            record_bytes: Account::new(&self.record_bytes),
        }
    }
}

/// What one disk holds of its node's budgets.
#[derive(Clone)]
pub(crate) struct DiskAccounts {
    pub node: NodeBudget,
    pub metadata_threads: Account,
    pub transfer_threads: Account,
    /// The shards that are being received or wait to be written.
    pub shard_bytes: Account,
    /// The changes of registers that wait to be written.
    pub record_bytes: Account,
}

impl Default for DiskAccounts {
    fn default() -> Self {
        NodeBudget::new(1, STANDALONE_MEMORY_BYTES).open_accounts()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Charges `step` at a time until the account refuses.
    fn exhaust_account(account: &Account, step: u64, demand: Demand) -> Vec<Charge> {
        let charge_step = || account.can_charge(step, demand).then(|| account.charge(step));
        std::iter::from_fn(charge_step).collect()
    }

    #[test]
    fn hung_disks_stay_within_the_budget_and_leave_each_other_disk_its_guarantee() {
        let budget = Budget::from_total(6000 * MIB, 60);
        let accounts = Vec::from_iter((0..60).map(|_| Account::new(&budget)));
        let charges = Vec::from_iter(
            accounts.iter().map(|account| exhaust_account(account, MIB, Demand::Required)),
        );
        assert_eq!(accounts[0].get_used(), 1050 * MIB);
        assert!(accounts.iter().all(|account| account.get_used() >= 50 * MIB));
        assert!(accounts.iter().map(Account::get_used).sum::<u64>() <= 6000 * MIB);
        drop(charges);
        assert_eq!(*budget.borrowed.lock(), 0);
    }

    #[test]
    fn optional_demand_of_all_disks_leaves_threads_for_required_demand() {
        let node = NodeBudget::new(60, 0);
        let disks = Vec::from_iter((0..60).map(|_| node.open_accounts()));
        let fill_window =
            |disk: &DiskAccounts| exhaust_account(&disk.transfer_threads, 1, Demand::Optional);
        let charges = Vec::from_iter(disks.iter().map(fill_window));
        assert!(charges.iter().map(Vec::len).sum::<usize>() <= 120 + 72);
        assert!(exhaust_account(&disks[59].metadata_threads, 1, Demand::Required).len() >= 10);
    }
}
