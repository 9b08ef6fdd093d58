#![no_main]

use dervanta_testkit::fuzz::FINAL_BLOCK;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (FINAL_BLOCK.check_input)(input);
});
