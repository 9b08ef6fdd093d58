#![no_main]

use dervanta_testkit::fuzz::DEALING;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (DEALING.check_input)(input);
});
