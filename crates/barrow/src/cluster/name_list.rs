//! Lists of names on the command line, such as `store{1..48},spare{01..04}`.

use anyhow::{Context, Result, ensure};

const MAX_NAME_COUNT: usize = 4096;

#[derive(Clone)]
pub struct NameList(pub Vec<String>);

/// Splits `text` at commas and spaces, and expands each `{FIRST..LAST}`. Leading zeros in `FIRST`
/// set the width.
pub fn parse_name_list(text: &str) -> Result<NameList> {
    let mut names = Vec::new();
    for item in text.split(',').map(str::trim) {
        ensure!(!item.is_empty(), "the list has an empty item");
        for pattern in item.split_whitespace() {
            names.extend(expand_ranges(pattern)?);
            ensure!(names.len() <= MAX_NAME_COUNT, "the list has more than {MAX_NAME_COUNT} names");
        }
    }
    Ok(NameList(names))
}

/// Concatenates the values of an option that the shell may have expanded into several.
pub fn flatten_lists(lists: &[NameList]) -> Vec<&str> {
    lists.iter().flat_map(|list| &list.0).map(String::as_str).collect()
}

fn expand_ranges(item: &str) -> Result<Vec<String>> {
    let mut segments = item.split('{');
    let mut names = vec![segments.next().unwrap_or_default().to_owned()];
    for segment in segments {
        let (range, suffix) = segment.split_once('}').with_context(|| {
            format!("{item:?} has an unclosed '{{'; a range is written {{1..48}}")
        })?;
        let values = expand_range(range, MAX_NAME_COUNT / names.len())?;
        names = names
            .iter()
            .flat_map(|name| values.iter().map(move |value| format!("{name}{value}{suffix}")))
            .collect();
    }
    Ok(names)
}

fn expand_range(range: &str, max_count: usize) -> Result<Vec<String>> {
    // `cluster init` replaces this placeholder later.
    if range == "node" {
        return Ok(vec!["{node}".to_owned()]);
    }
    let parse_bounds = || {
        let (first, last) = range.split_once("..")?;
        Some((first.parse::<usize>().ok()?, last.parse::<usize>().ok()?, first.len()))
    };
    let (first, last, width) = parse_bounds()
        .filter(|(first, last, _)| first <= last)
        .with_context(|| format!("{{{range}}} is not an ascending range such as {{1..48}}"))?;
    ensure!(last - first < max_count, "the list has more than {MAX_NAME_COUNT} names");
    Ok((first..=last).map(|number| format!("{number:0width$}")).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_expand_in_order() {
        for (text, expected) in [
            ("a, b c\nd", "a b c d"),
            ("s{9..11}.lan,x", "s9.lan s10.lan s11.lan x"),
            ("s{08..10}", "s08 s09 s10"),
            ("r{1..2}n{1..2}", "r1n1 r1n2 r2n1 r2n2"),
            ("/mnt/{node}/{0..1}", "/mnt/{node}/0 /mnt/{node}/1"),
        ] {
            assert_eq!(parse_name_list(text).unwrap().0, Vec::from_iter(expected.split(' ')));
        }
    }

    #[test]
    fn malformed_and_oversized_lists_are_refused() {
        for (text, expected) in [
            ("a,,b", "empty item"),
            ("s{1..4", "unclosed"),
            ("s{4..1}", "ascending range"),
            ("s{1-4}", "ascending range"),
            ("s{0..99999999999}", "more than 4096"),
            ("{1..99}{1..99}", "more than 4096"),
        ] {
            let message = parse_name_list(text).err().unwrap().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
