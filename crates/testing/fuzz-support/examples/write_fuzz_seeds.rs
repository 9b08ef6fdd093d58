//! Writes the seeds of each fuzz target to `fuzz/corpus/<target>/`.

use std::path::Path;
use std::{fs, io};

fn main() -> io::Result<()> {
    let corpus_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../fuzz/corpus");
    for target in dervanta_fuzz_support::TARGETS {
        let target_directory = corpus_directory.join(target.name);
        fs::create_dir_all(&target_directory)?;
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            fs::write(target_directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
