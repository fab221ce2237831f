//! Runs every target on seeded mutations of its valid inputs.

use std::panic::catch_unwind;

use fastrand::Rng;

const INPUTS_PER_SEED: usize = 20_000;
const BOUNDARY_BYTES: [u8; 9] = [0, 1, 0x7f, 0x80, 0xff, b'\r', b'\n', b'-', b'f'];

fn mutate_input(random: &mut Rng, input: &mut Vec<u8>) {
    let start = random.usize(..=input.len());
    let range = start..input.len().min(start + random.usize(1..=8));
    match random.u8(..9) {
        0 => input.truncate(start),
        1 => drop(input.drain(range)),
        2 => drop(input.splice(start..start, input[range].to_vec())),
        3..6 => input[range].fill(random.choice(BOUNDARY_BYTES).unwrap()),
        _ => input[range].iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.u8(..8)),
    }
}

#[test]
fn parsers_keep_their_properties_on_mutated_inputs() {
    let mut random = Rng::with_seed(1);
    for target in barrow_fuzz::TARGETS {
        for seed in (target.create_seeds)() {
            for _ in 0..INPUTS_PER_SEED {
                let mut input = seed.clone();
                (0..random.usize(..5)).for_each(|_| mutate_input(&mut random, &mut input));
                let result = catch_unwind(|| (target.check_input)(&input));
                assert!(result.is_ok(), "{} fails on {}", target.name, hex::encode(input));
            }
        }
    }
}
