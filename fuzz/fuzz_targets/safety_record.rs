#![no_main]

use dervanta_fuzz_support::SAFETY_RECORD;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (SAFETY_RECORD.check_input)(input);
});
