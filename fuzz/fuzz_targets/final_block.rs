#![no_main]

use dervanta_fuzz_support::FINAL_BLOCK;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (FINAL_BLOCK.check_input)(input);
});
