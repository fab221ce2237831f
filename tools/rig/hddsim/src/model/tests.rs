use super::*;

const CAPACITY: u64 = 20_000_000_000_000;
const MIB: u64 = 1 << 20;

fn run_next_access(drive: &mut Drive) {
    drive.advance_time(drive.get_next_event_time().expect("an access is in progress"));
}

fn run_until_completed(drive: &mut Drive, id: CommandId) {
    while !drive.events.contains(&Event::Completed(id)) {
        run_next_access(drive);
    }
}

fn measure_random_read_iops(queue_depth: u64) -> f64 {
    let (mut drive, mut rng) = (Drive::new(CAPACITY, Interface::Sas), fastrand::Rng::with_seed(1));
    for id in 0..5000 {
        let offset = rng.u64(..CAPACITY - 4096);
        drive.submit_read(id, offset..offset + 4096);
        while id + 1 - drive.events.len() as u64 >= queue_depth {
            run_next_access(&mut drive);
        }
    }
    drive.events.len() as f64 * TICKS_PER_S as f64 / drive.time as f64
}

#[test]
fn random_reads_match_data_sheet() {
    for (queue_depth, expected) in [(1, 78.0..85.0), (16, 150.0..185.0), (32, 170.0..205.0)] {
        let iops = measure_random_read_iops(queue_depth);
        assert!(expected.contains(&iops), "{iops} IOPS at queue_depth {queue_depth}");
    }
}

#[test]
fn flush_waits_for_earlier_writes_and_adjacent_writes_merge() {
    let mut drive = Drive::new(CAPACITY, Interface::Sas);
    for (id, index) in [0, 3, 1, 2].into_iter().enumerate() {
        drive.submit_write(id as u64, index * MIB..(index + 1) * MIB);
    }
    assert_eq!(drive.events, [0, 1, 2, 3].map(Event::Completed));
    drive.submit_flush(4);
    drive.submit_write(5, CAPACITY / 2..CAPACITY / 2 + MIB);
    run_until_completed(&mut drive, 4);
    assert_eq!(drive.time, 4 * MIB);
    assert!(!drive.events.contains(&Event::Destaged(5)));
}

#[test]
fn full_cache_blocks_writes() {
    let mut drive = Drive::new(CAPACITY, Interface::Sas);
    (0..200).for_each(|id| drive.submit_write(id, id * MIB..(id + 1) * MIB));
    assert_eq!(drive.events.len() as u64, CACHE_BYTES / MIB);
    run_until_completed(&mut drive, 199);
    assert_eq!(drive.time, 200 * MIB - CACHE_BYTES);
}

#[test]
fn sequential_stream_does_not_starve_distant_read() {
    let mut drive = Drive::new(CAPACITY, Interface::Sas);
    drive.submit_read(0, 0..MIB);
    drive.submit_read(1, CAPACITY - 4096..CAPACITY);
    for id in 2.. {
        drive.submit_read(id, (id - 1) * MIB..id * MIB);
        run_next_access(&mut drive);
        if drive.events.contains(&Event::Completed(1)) {
            break;
        }
        assert!(drive.time < 4 * TICKS_PER_S, "read 1 is still queued at tick {}", drive.time);
    }
}

/// Returns a drive with 64 MiB in its cache as commands 0 to 63, and their FLUSH as command 64.
fn create_flushing_drive(interface: Interface) -> Drive {
    let mut drive = Drive::new(CAPACITY, interface);
    (0..64).for_each(|id| drive.submit_write(id, id * MIB..(id + 1) * MIB));
    drive.submit_flush(64);
    drive.events.clear();
    drive
}

fn list_completed_commands(drive: &Drive) -> Vec<CommandId> {
    let get_id = |event: &Event| match event {
        Event::Completed(id) => Some(*id),
        Event::Destaged(_) => None,
    };
    drive.events.iter().filter_map(get_id).collect()
}

#[test]
fn only_sas_completes_commands_during_a_flush() {
    for (interface, expected) in [(Interface::Sata, [64, 65, 66]), (Interface::Sas, [65, 66, 64])] {
        let mut drive = create_flushing_drive(interface);
        drive.submit_write(65, 100 * MIB..101 * MIB);
        drive.submit_read(66, 200 * MIB..201 * MIB);
        (64..=66).for_each(|id| run_until_completed(&mut drive, id));
        assert_eq!(list_completed_commands(&drive), expected, "{interface:?}");
    }
}

#[test]
fn sata_flush_waits_for_the_writes_that_an_earlier_flush_has_blocked() {
    let mut drive = create_flushing_drive(Interface::Sata);
    drive.submit_write(65, 100 * MIB..101 * MIB);
    drive.submit_flush(66);
    run_until_completed(&mut drive, 66);
    assert!(drive.events.contains(&Event::Destaged(65)));
}

#[test]
fn later_writes_do_not_delay_a_sas_flush() {
    let mut drive = Drive::new(CAPACITY, Interface::Sas);
    drive.submit_write(0, 0..MIB);
    drive.submit_write(1, CAPACITY / 2..CAPACITY / 2 + MIB);
    drive.submit_flush(2);
    // These continue write 0, so they need no positioning.
    (3..100).for_each(|id| drive.submit_write(id, (id - 2) * MIB..(id - 1) * MIB));
    run_until_completed(&mut drive, 2);
    assert!(!drive.events.contains(&Event::Destaged(3)));
}

#[test]
fn trace_and_statistics_account_for_all_time_of_a_busy_drive() {
    let (mut drive, mut rng) = (Drive::new(CAPACITY, Interface::Sas), fastrand::Rng::with_seed(1));
    drive.trace = Some(Vec::new());
    for id in 0..100 {
        let offset = rng.u64(..CAPACITY - MIB);
        drive.submit_write(id, offset..offset + MIB);
    }
    drive.submit_flush(100);
    run_until_completed(&mut drive, 100);

    let accesses = drive.trace.iter().flatten().filter(|record| record.kind != 'F');
    let ticks = accesses.map(|record| record.seek + record.rotation + record.length);
    assert_eq!(ticks.sum::<u64>(), drive.time);
    let Statistics { seek_ms, rotation_ms, write_transfer_ms, flush_wait_ms, .. } =
        drive.statistics;
    for total_ms in [seek_ms + rotation_ms + write_transfer_ms, flush_wait_ms] {
        assert!((total_ms - drive.time as f64 / TICKS_PER_MS).abs() < 1e-6, "{total_ms} ms");
    }
}
