//! The libFuzzer entry point of all targets.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&index, input)) = input.split_first()
        && let Some(target) = barrow_fuzz::TARGETS.get(usize::from(index))
    {
        (target.check_input)(input);
    }
});
