#![no_main]

use dervanta_fuzz_support::PROOF;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (PROOF.check_input)(input);
});
