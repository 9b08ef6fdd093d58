#![no_main]

use dervanta_testkit::fuzz::API_JSON;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (API_JSON.check_input)(input);
});
