//! Runs the target named by `BASALT_FUZZ_TARGET` under libFuzzer, after writing its seeds to
//! `fuzz/corpus/<target>`. Without that variable, prints the names of all targets.

#![no_main]

use std::{env, fs, path::Path, process, sync::LazyLock};

use basalt_fuzz::{TARGETS, Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("BASALT_FUZZ_TARGET") else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    find_target(&name).unwrap_or_else(|| {
        let names = Vec::from_iter(TARGETS.iter().map(|target| target.name));
        eprintln!("unknown target {name:?}, expected one of {names:?}");
        process::exit(2);
    })
});

fn write_seeds() {
    let corpus_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(TARGET.name);
    fs::create_dir_all(&corpus_directory).unwrap();
    for (index, seed) in TARGET.prepare_seeds().iter().enumerate() {
        fs::write(corpus_directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    TARGET.run_input(input);
});
