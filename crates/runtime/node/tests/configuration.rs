//! The configuration file and its interaction with flags.

use std::collections::BTreeSet;
use std::path::Path;

use clap::{Args, Command, Parser};
use dervanta_node::{LogFormat, NodeArguments, NodeOptions};
use tempfile::TempDir;

const EXAMPLE: &str = include_str!("../../../../deploy/node.toml");
const REQUIRED_KEYS: &str = "genesis = 'g'\nkey_directory = '/k'\ndata_directory = '../d'\n";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    node: NodeArguments,
}

/// Returns the options, or the error without the file's directory.
fn resolve_options(directory: &Path, text: &str, flags: &[&str]) -> Result<NodeOptions, String> {
    let path = directory.join("node.toml");
    std::fs::write(&path, text).unwrap();
    let arguments = [&["node", "--config", path.to_str().unwrap()], flags].concat();
    let result = Arguments::parse_from(arguments).node.resolve_options();
    result.map_err(|error| error.to_string().replace(&format!("{}/", directory.display()), ""))
}

fn uncomment_example() -> String {
    let is_setting = |line: &&str| line.starts_with(|first: char| first.is_ascii_lowercase());
    let lines = EXAMPLE.lines().map(|line| line.trim_start_matches('#')).filter(is_setting);
    lines.collect::<Vec<_>>().join("\n")
}

#[test]
fn example_has_every_option_with_its_default() {
    let (directory, text) = (TempDir::new().unwrap(), uncomment_example());
    let command = NodeOptions::augment_args(Command::new("node"));
    let expected: BTreeSet<_> =
        command.get_arguments().map(|argument| argument.get_id().as_str()).collect();
    let keys: BTreeSet<_> = text.lines().filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(keys, expected);

    let complete = resolve_options(directory.path(), &text, &[]).unwrap();
    let without_examples = NodeOptions {
        advertise: None,
        region: None,
        upload_limit: None,
        signal_version: None,
        seeds: Vec::new(),
        trusted_proxies: Vec::new(),
        threads: None,
        index_retention: None,
        snapshot_interval: None,
        retained_blocks: None,
        retained_bytes: None,
        history_directory: None,
        history_urls: Vec::new(),
        checkpoint: None,
        checkpoint_file: None,
        checkpoint_urls: Vec::new(),
        partition_file: None,
        fsync_delay_ms: None,
        ..complete
    };
    let shipped = resolve_options(directory.path(), EXAMPLE, &[]).unwrap();
    assert_eq!(format!("{without_examples:?}"), format!("{shipped:?}"));
}

#[test]
fn flags_replace_keys_and_only_paths_in_the_file_are_relative_to_it() {
    let directory = TempDir::new().unwrap();
    let [first_seed, second_seed] = ["01", "02"].map(|byte| byte.repeat(32) + "@example.org:1");
    let text = format!(
        "{REQUIRED_KEYS}archive = true\nindex = true\nthreads = 2\nretained_blocks = 0x1_0\n\
         log_format = 'json'\nseeds = ['{first_seed}']"
    );
    let flags = ["--genesis", "h", "--archive=false", "--threads", "3", "--seed", &second_seed];
    let options = resolve_options(directory.path(), &text, &flags).unwrap();
    assert_eq!(options.genesis, Path::new("h"));
    assert_eq!(options.key_directory, Path::new("/k"));
    assert_eq!(options.data_directory, directory.path().join("../d"));
    assert_eq!((options.archive, options.index), (false, true));
    assert_eq!((options.threads.unwrap().get(), options.retained_blocks), (3, Some(16)));
    assert_eq!(options.log_format, LogFormat::Json);
    assert_eq!(options.seeds, [second_seed.parse().unwrap()]);
}

#[test]
fn full_disk_lowers_only_the_default_of_retained_blocks() {
    let directory = TempDir::new().unwrap();
    let parameters = dervanta_types::Parameters { round_interval_ms: 200, ..Default::default() };
    for (flags, expected) in [(&[][..], [3200, 128]), (&["--retained-blocks=500"], [500, 500])] {
        let options = resolve_options(directory.path(), REQUIRED_KEYS, flags).unwrap();
        let get_count = |is_disk_full| options.get_retained_block_count(&parameters, is_disk_full);
        assert_eq!([false, true].map(get_count), expected);
    }
}

#[test]
fn accepts_a_byte_order_mark_and_crlf() {
    let directory = TempDir::new().unwrap();
    let text = format!("\u{feff}{}", REQUIRED_KEYS.replace('\n', "\r\n"));
    let options = resolve_options(directory.path(), &text, &[]).unwrap();
    assert_eq!(options.genesis, directory.path().join("g"));
}

#[test]
fn errors_name_the_file_line_and_key() {
    let directory = TempDir::new().unwrap();
    for (line, expected) in [
        ("api-listen = '[::]:1'", "4: unknown key `api-listen`; did you mean `api_listen`?"),
        ("[storage]", "4: unknown key `storage`; expected one of genesis, key_directory, "),
        ("threads = '4'", "4: key `threads` has type string; expected integer"),
        ("archive = 1", "4: key `archive` has type integer; expected boolean"),
        ("seeds = 'x'", "4: key `seeds` has type string; expected array"),
        ("seeds = [\n\n'x']", "6: key `seeds` has the invalid value `x`: peer \"x\" is not KEY@"),
        ("threads = 0", "4: key `threads` has the invalid value `0`: "),
        ("listen = '7000'", "4: key `listen` has the invalid value `7000`: invalid socket address"),
        ("log_format = 'x'", "4: key `log_format` has the invalid value `x`: expected one of text"),
        ("checkpoint_file = ''", "4: key `checkpoint_file` has the invalid value ``: it is empty"),
        ("checkpoint_file = '~/c'", "4: key `checkpoint_file` has the invalid value `~/c`: `~` is"),
        ("genesis = 'h'", "4: invalid TOML in `genesis = 'h'`: duplicate key"),
        ("log_format = json", "4: invalid TOML in `log_format = json`: "),
    ] {
        let text = format!("{REQUIRED_KEYS}{line}");
        let error = resolve_options(directory.path(), &text, &[]).unwrap_err();
        assert!(error.starts_with(&format!("node.toml:{expected}")), "{error}");
    }
    let error = resolve_options(directory.path(), "genesis = 'g'", &[]).unwrap_err();
    assert_eq!(error, "node.toml: missing key `key_directory`; add it, or pass --key-directory");
    let error = resolve_options(directory.path(), &"#".repeat(2 << 20), &[]).unwrap_err();
    assert_eq!(error, "cannot read node.toml: the file exceeds 1048576 bytes");
}

#[test]
fn takes_both_the_checkpoint_and_the_checkpoint_file() {
    let directory = TempDir::new().unwrap();
    let format_checkpoint = |height| format!("{height}:1000:{0}:{0}", "11".repeat(32));
    std::fs::write(directory.path().join("checkpoint.txt"), format_checkpoint(5)).unwrap();
    for inline_height in [2, 9] {
        let text = format!(
            "{REQUIRED_KEYS}checkpoint = '{}'\ncheckpoint_file = 'checkpoint.txt'",
            format_checkpoint(inline_height)
        );
        let options = resolve_options(directory.path(), &text, &[]).unwrap();
        let checkpoints = options.load_checkpoints(dervanta_types::ChainId([0; 32])).unwrap();
        let heights = Vec::from_iter(checkpoints.iter().map(|checkpoint| checkpoint.height.0));
        assert_eq!(heights, [5, inline_height]);
    }
}
