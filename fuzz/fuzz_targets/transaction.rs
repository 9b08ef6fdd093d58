#![no_main]

use dervanta_fuzz_support::TRANSACTION;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TRANSACTION.check_input)(input);
});
