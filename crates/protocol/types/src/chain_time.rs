//! The times of a block. `docs/spec/time.md` specifies the rules.

use crate::{ExtensionParameter, Parameters};

const DEFAULT_JUMP_HOLD_MS: u64 = 3_600_000;

impl Parameters {
    /// Returns [`ExtensionParameter::JUMP_HOLD_LENGTH`], by default an hour of rounds.
    pub fn get_jump_hold_length(&self) -> u64 {
        let parameter = ExtensionParameter::JUMP_HOLD_LENGTH;
        let default_length = self.count_rounds(DEFAULT_JUMP_HOLD_MS).min(*parameter.range.end());
        self.extension.get_value(&parameter).unwrap_or(default_length)
    }
}
