//! Characters that a reader of the file cannot see, or takes for others.

use unicode_normalization::UnicodeNormalization;
use unicode_security::general_security_profile::IdentifierType;
use unicode_security::{GeneralSecurityProfile, skeleton};

/// Returns whether `character` shows as nothing, or as a space although it is not U+0020.
pub(crate) fn is_invisible(character: char) -> bool {
    character.is_control()
        || (character.is_whitespace() && character != ' ')
        || character.identifier_type() == Some(IdentifierType::Default_Ignorable)
}

/// Returns a phrase such as "the no-break space U+00A0".
pub(crate) fn describe_character(character: char) -> String {
    let kind = match character {
        ' ' => return "a space".to_owned(),
        '\t' => return "a tab".to_owned(),
        '!'..='~' => return format!("the character {character:?}"),
        '\u{a0}' | '\u{2007}' | '\u{202f}' => "no-break space",
        '\u{feff}' => "byte order mark",
        '\u{2018}'..='\u{201f}' | '\u{ab}' | '\u{bb}' => "typographic quote",
        '\u{2010}'..='\u{2015}' | '\u{2212}' => "typographic dash",
        _ if is_invisible(character) => "invisible character",
        _ => "non-ASCII character",
    };
    format!("the {kind} U+{:04X}", u32::from(character))
}

/// Replaces the invisible characters of `text` with escape sequences, except for tabs.
pub(crate) fn escape_invisible(text: &str) -> String {
    let escape = |character: char| match is_invisible(character) && character != '\t' {
        true => character.escape_unicode().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Returns a form of `name` that its other spellings share, such as `rack1` for `Rack-01`.
///
/// It ignores case, accents, separators, leading zeros and letters of other scripts that look like
/// Latin ones. A separator between two numbers stays, so that `r1-11` differs from `r11-1`.
pub fn normalize_rack_name(name: &str) -> String {
    let lower_case = String::from_iter(name.nfkc()).to_lowercase();
    let mut characters = Vec::new();
    for character in lower_case
        .chars()
        .filter(|&character| character.is_whitespace() || !is_invisible(character))
    {
        // The skeleton would also replace ASCII characters, such as `1` with `l`.
        match character.is_ascii() {
            true => characters.push(character),
            false => characters.extend(skeleton(&character.to_string())),
        }
    }
    let mut normalized = String::new();
    for run in characters.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()) {
        if !run[0].is_ascii_digit() {
            normalized.extend(run.iter().filter(|character| character.is_alphanumeric()));
            continue;
        }
        if normalized.ends_with(|character: char| character.is_ascii_digit()) {
            normalized.push('-');
        }
        let zero_count = run[..run.len() - 1].iter().take_while(|&&digit| digit == '0').count();
        normalized.extend(&run[zero_count..]);
    }
    normalized
}
