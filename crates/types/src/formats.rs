//! The format versions of the types that are stored or sent by themselves.

use crate::encoding::Versioned;
use crate::{BlockResults, FinalBlock, Transaction};

impl Versioned for Transaction {
    const FORMAT_VERSION: u8 = 1;
}

impl Versioned for FinalBlock {
    const FORMAT_VERSION: u8 = 2;
}

impl Versioned for BlockResults {
    const FORMAT_VERSION: u8 = 2;
}
