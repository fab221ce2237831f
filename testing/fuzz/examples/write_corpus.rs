//! Writes the seeds of all targets to the directory given as the argument, as a libFuzzer corpus.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let directory = PathBuf::from(env::args_os().nth(1).expect("usage: write_corpus DIRECTORY"));
    fs::create_dir_all(&directory)?;
    for (target, target_index) in barrow_fuzz::TARGETS.iter().zip(0u8..) {
        for (seed_index, seed) in (target.create_seeds)().into_iter().enumerate() {
            let path = directory.join(format!("{}-{seed_index}", target.name));
            fs::write(path, [vec![target_index], seed].concat())?;
        }
    }
    Ok(())
}
