//! The configuration file.
//!
//! [`NodeOptions`] is the only definition of the options. Each entry of the file is translated to
//! the flag of the field with that name, and passes through that flag's parser.

use std::any::TypeId;
use std::error::Error;
use std::ffi::{OsStr, OsString};
use std::io;
use std::num::{NonZeroU64, NonZeroUsize};
use std::ops::Range;
use std::path::{Path, PathBuf};

use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches};
use dervanta_storage::read_file_within;
use toml::de::{DeTable, DeValue};

use crate::NodeOptions;

const MAX_FILE_BYTES: u64 = 1024 * 1024;

/// Reason that a configuration file is not usable.
#[derive(Debug, thiserror::Error)]
pub enum ConfigurationError {
    /// The file cannot be read as text, or is too large.
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// The failure.
        cause: io::Error,
    },
    /// A line is not TOML, or its key or value is not that of an option.
    #[error("{}:{line_number}: {cause}", path.display())]
    InvalidLine {
        /// The file.
        path: PathBuf,
        /// Counted from 1.
        line_number: usize,
        /// The key and the defect.
        cause: String,
    },
    /// A required option is neither in the file nor on the command line.
    #[error("{}: missing key `{key}`; add it, or pass --{flag}", path.display())]
    MissingKey {
        /// The file.
        path: PathBuf,
        /// The key.
        key: String,
        /// The flag that can replace it.
        flag: String,
    },
    /// The options are valid one by one, but not together.
    #[error(transparent)]
    Conflict(#[from] clap::Error),
}

/// The flags of [`NodeOptions`], and `--config`, which supplies those that are absent.
#[derive(Debug, Clone)]
pub struct NodeArguments(ArgMatches);

impl NodeArguments {
    /// Reads the file, if there is one. A flag replaces the whole value of its key.
    pub fn resolve_options(&self) -> Result<NodeOptions, ConfigurationError> {
        let Some(path) = self.0.get_one::<PathBuf>("config") else {
            return Ok(NodeOptions::from_arg_matches(&self.0)?);
        };
        let entries = read_entries(path)?;
        let (command, mut flags) = (create_command(), Vec::new());
        for argument in command.get_arguments() {
            let key = argument.get_id().as_str();
            if self.0.value_source(key) == Some(ValueSource::CommandLine) {
                let values = self.0.get_raw(key).into_iter().flatten();
                flags.extend(values.map(|value| format_flag(argument, value)));
            } else if let Some(entry) = entries.iter().find(|entry| entry.key == key) {
                flags.extend(entry.flags.iter().cloned());
            } else if argument.is_required_set() {
                let (key, flag) = (key.into(), argument.get_long().unwrap_or(key).into());
                return Err(ConfigurationError::MissingKey { path: path.clone(), key, flag });
            }
        }
        Ok(NodeOptions::from_arg_matches(&command.try_get_matches_from(flags)?)?)
    }
}

impl Args for NodeArguments {
    fn augment_args(command: Command) -> Command {
        let config = (Arg::new("config").long("config").value_name("FILE"))
            .value_parser(clap::value_parser!(PathBuf))
            .help("TOML file with a key for each option below. Flags override it");
        // The options' own group and description would replace those of `command`.
        let options = create_command().mut_args(|argument| match argument.is_required_set() {
            true => argument.required(false).required_unless_present("config"),
            false => argument,
        });
        let arguments =
            options.get_arguments().map(|argument| argument.clone().display_order(None));
        command.arg(config).args(arguments)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for NodeArguments {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.clone()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.0.clone_from(matches);
        Ok(())
    }
}

/// A valid entry of the file, as flags.
struct Entry {
    key: String,
    flags: Vec<OsString>,
}

/// The byte range of a defect in the file, and its description.
type Defect = (Range<usize>, String);

fn create_command() -> Command {
    NodeOptions::augment_args(Command::new("node").no_binary_name(true))
}

fn format_flag(argument: &Arg, value: &OsStr) -> OsString {
    let mut flag = OsString::from(format!("--{}=", argument.get_long().unwrap_or_default()));
    flag.push(value);
    flag
}

fn read_entries(path: &Path) -> Result<Vec<Entry>, ConfigurationError> {
    let text = read_text(path)
        .map_err(|cause| ConfigurationError::Unreadable { path: path.to_owned(), cause })?;
    parse_entries(&text, path.parent().unwrap_or(path)).map_err(|(range, cause)| {
        let line_number = 1 + text.bytes().take(range.start).filter(|&byte| byte == b'\n').count();
        ConfigurationError::InvalidLine { path: path.to_owned(), line_number, cause }
    })
}

fn read_text(path: &Path) -> io::Result<String> {
    io::read_to_string(&read_file_within(path, MAX_FILE_BYTES)?[..])
}

fn parse_entries(text: &str, directory: &Path) -> Result<Vec<Entry>, Defect> {
    let table = DeTable::parse(text).map_err(|error| describe_syntax_error(text, &error))?;
    let mut command = create_command().mut_args(|argument| argument.required(false));
    let mut entries = Vec::new();
    for (key, value) in table.get_ref() {
        let (key_range, key) = (key.span(), key.get_ref().to_string());
        let argument = find_argument(&command, &key).map_err(|cause| (key_range, cause))?;
        let elements = match (argument.get_action(), value.get_ref()) {
            (ArgAction::Append, DeValue::Array(elements)) => elements.iter().collect(),
            (ArgAction::Append, other) => {
                let cause = format!("key `{key}` has type {}; expected array", other.type_str());
                return Err((value.span(), cause));
            }
            _ => vec![value],
        };
        let flags = elements.into_iter().map(|element| {
            translate_value(&mut command, &argument, element.get_ref(), directory)
                .map_err(|cause| (element.span(), format!("key `{key}` {cause}")))
        });
        let flags = flags.collect::<Result<_, _>>()?;
        entries.push(Entry { key, flags });
    }
    Ok(entries)
}

/// The parser does not know the key, so the description quotes the start of the line.
fn describe_syntax_error(text: &str, error: &toml::de::Error) -> Defect {
    let range = error.span().unwrap_or_default();
    let line_start = text.get(..range.start).and_then(|prefix| prefix.rfind('\n'));
    let line = text[line_start.map_or(0, |index| index + 1)..].lines().next().unwrap_or_default();
    (range, format!("invalid TOML in `{:.60}`: {}", line.trim(), error.message()))
}

fn find_argument(command: &Command, key: &str) -> Result<Arg, String> {
    if let Some(argument) = command.get_arguments().find(|argument| argument.get_id() == key) {
        return Ok(argument.clone());
    }
    let keys: Vec<_> = command.get_arguments().map(|argument| argument.get_id().as_str()).collect();
    let get_distance = |known: &&&str| strsim::osa_distance(&key.to_lowercase(), known);
    Err(match keys.iter().min_by_key(get_distance).filter(|known| get_distance(known) <= 2) {
        Some(similar_key) => format!("unknown key `{key}`; did you mean `{similar_key}`?"),
        None => format!("unknown key `{key:.60}`; expected one of {}", keys.join(", ")),
    })
}

/// Returns the flag that sets `argument` to `value`, or what is wrong with `value`.
fn translate_value(
    command: &mut Command,
    argument: &Arg,
    value: &DeValue,
    directory: &Path,
) -> Result<OsString, String> {
    let value_type = argument.get_value_parser().type_id();
    let integer_types = [
        TypeId::of::<u8>(),
        TypeId::of::<u16>(),
        TypeId::of::<u32>(),
        TypeId::of::<u64>(),
        TypeId::of::<NonZeroU64>(),
        TypeId::of::<NonZeroUsize>(),
    ];
    let expected_type = match value_type {
        _ if value_type == TypeId::of::<bool>() => "boolean",
        _ if integer_types.iter().any(|&integer_type| value_type == integer_type) => "integer",
        _ => "string",
    };
    let text = match (expected_type, value) {
        ("boolean", DeValue::Boolean(is_set)) => is_set.to_string(),
        ("integer", DeValue::Integer(integer)) => {
            let number = i128::from_str_radix(integer.as_str(), integer.radix());
            number.map_or_else(|_| integer.to_string(), |number| number.to_string())
        }
        ("string", DeValue::String(text)) => text.to_string(),
        _ => return Err(format!("has type {}; expected {expected_type}", value.type_str())),
    };
    let flag = format_flag(argument, text.as_ref());
    if let Err(error) = command.try_get_matches_from_mut([&flag]) {
        let names: Vec<_> = (argument.get_possible_values().iter())
            .map(|possible_value| possible_value.get_name().to_owned())
            .collect();
        let cause = match error.source() {
            Some(source) => source.to_string(),
            None if names.is_empty() => "it is empty".to_owned(),
            None => format!("expected one of {}", names.join(", ")),
        };
        return Err(format!("has the invalid value `{text}`: {cause}"));
    }
    if value_type != TypeId::of::<PathBuf>() {
        Ok(flag)
    } else if text.starts_with('~') {
        Err(format!("has the invalid value `{text}`: `~` is not expanded; write the whole path"))
    } else {
        Ok(format_flag(argument, directory.join(text).as_os_str()))
    }
}
