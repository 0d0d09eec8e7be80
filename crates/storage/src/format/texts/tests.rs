use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use regex::Regex;

use super::*;
use crate::format::ContainerWriter;
use crate::format::tests::open_columns;

fn generate_text(rng: &mut ChaCha8Rng, kind: usize) -> String {
    let uuid = uuid::Uuid::from_u128(rng.random());
    match kind {
        0 => uuid.to_string(),
        1 => uuid.simple().to_string().to_uppercase(),
        2 => format!("https://shop-{}.example/größe/{}", rng.random::<u8>(), rng.random::<u16>()),
        3 => format!("00000000-0000-0000-0000-{:012x}", rng.random::<u16>()),
        5 => String::from_iter((0..rng.random_range(0..14)).map(|_| ['\0', 'a', 'b'].choose(rng).unwrap())) + "ö",
        6 => "\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0"[..rng.random_range(0..16)].into(),
        _ => String::from_iter((0..rng.random_range(0..20)).map(|_| ['\0', 'a', 'a', 'a'].choose(rng).unwrap())),
    }
}

fn list_texts(texts: Texts) -> Result<Vec<String>> {
    let mut listed = Vec::new();
    texts.visit_range(0..texts.len(), |_, text| listed.push(text.to_owned())).map(|()| listed)
}

/// Compares the automaton of `pattern` with the regex library. Returns how many strings it left undecided.
fn check_search(texts: Texts, expected: &[String], pattern: &str) -> Result<Option<usize>> {
    let Some(automaton) = texts.compile_regex(pattern) else { return Ok(None) };
    let (regex, range, mut found) = (Regex::new(pattern).unwrap(), expected.len() / 7..expected.len() - 1, Vec::new());
    let undecided = texts.search(range.clone(), &automaton, |index| found.push(index))?;
    found.extend(undecided.iter().filter(|&&index| regex.is_match(&expected[index])));
    found.sort();
    assert_eq!(found, Vec::from_iter(range.filter(|&index| regex.is_match(&expected[index]))), "{pattern:?}");
    Ok(Some(undecided.len()))
}

#[test]
fn an_automaton_over_codes_agrees_with_its_regex() -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let words = ["a", "b", "ab", "shop/", " ", "\n", "größe", "日本語", "K", "0", "17", "?utm_source="];
    let generate_entry = |index: usize| {
        // The longest strings span several lanes, and rare characters become escaped literals.
        let word_count = if index.is_multiple_of(1000) { 3000 } else { rng.random_range(0..25) };
        let generate_word = |_| match rng.random_range(0..300) {
            0 => rng.random_range('\u{1}'..'\u{300}').to_string(),
            _ => words.choose(rng).unwrap().to_string(),
        };
        (0..word_count).map(generate_word).collect()
    };
    let mut expected: Vec<String> = (0..12_000).map(generate_entry).collect();
    expected.sort();
    expected.dedup();
    let (mut sorter, mut writer) = (TextSorter::default(), ContainerWriter::default());
    expected.iter().for_each(|text| sorter.add(text.as_str().into()));
    let descriptor = TextsDescriptor::write(&mut writer, &sorter.finish(TextOrder::Sorted).0, true);
    let container = open_columns(writer)?;
    let count_undecided = |pattern| check_search(descriptor.bind(&container), &expected, pattern);

    for pattern in
        ["aba", "^a", "b$", "(?m)^ab$", "本語a", "(?i)GRÖ", "(?s)^a.*K$", "[0-9]{3}[?]utm_source=(a|b)", r"\w{9}", "~"]
    {
        assert!(count_undecided(pattern)?.is_some_and(|count| count < expected.len() / 20), "{pattern:?}");
    }
    // These give up on other text than ASCII, or have more states than the table.
    for pattern in [r"\bab\b", "a.{14}K"] {
        assert!(count_undecided(pattern)?.is_some_and(|count| count > expected.len() / 20), "{pattern:?}");
    }
    for pattern in ["", "a*", r"(?-u:\B)", "("] {
        assert_eq!(count_undecided(pattern)?, None, "{pattern:?}");
    }
    Ok(())
}

#[test]
fn strings_of_every_form_are_sorted_stored_searched_and_copied_exactly() -> Result<()> {
    let (rng, buffer) = (&mut ChaCha8Rng::seed_from_u64(1), &mut TextBuffer::default());
    let mut page_kinds = [false; 3];
    for kinds in [&[0][..], &[1], &[2], &[3], &[4], &[5, 6], &[5, 5, 6, 0], &[0, 2], &[0, 1, 2, 3, 4]] {
        let inputs = Vec::from_iter((0..12_000).map(|index| generate_text(rng, kinds[index % kinds.len()])));
        let mut sorter = TextSorter::default();
        let repeated_inputs = || inputs.iter().chain(&inputs[..100]);
        repeated_inputs().for_each(|text| sorter.add(text.as_str().into()));
        let ((sorted, codes), mut expected) = (sorter.finish(TextOrder::Sorted), inputs.clone());
        expected.sort();
        expected.dedup();

        let mut writer = ContainerWriter::default();
        let descriptor = TextsDescriptor::write(&mut writer, &sorted, true);
        for (page, _) in descriptor.pages.iter() {
            page_kinds[match page {
                PageDescriptor::Plain(_) => 0,
                PageDescriptor::Compressed { .. } => 1,
                PageDescriptor::Uuids { .. } => 2,
                PageDescriptor::UnsortedUuids(_) => unreachable!("the strings are sorted"),
            }] = true;
        }
        let container = open_columns(writer)?;
        let texts = descriptor.bind(&container);
        assert_eq!(list_texts(texts)?, expected);
        for (text, code) in repeated_inputs().zip(codes) {
            assert_eq!(texts.get(code as usize - 1)?.spell(buffer), text);
        }
        for pattern in ["a", "\0", "ö", "1h", "-12", "e/1", r"^h.*\d{2}$"] {
            check_search(texts, &expected, pattern)?;
        }
        for step in [3, 500] {
            let (indexes, mut writer) = ((0..expected.len()).step_by(step), ContainerWriter::default());
            let copy = TextsDescriptor::copy(&mut writer, texts, indexes.clone(), indexes.len())?;
            let expected_copy = Vec::from_iter(indexes.clone().map(|index| expected[index].clone()));
            let mut selected = Vec::new();
            texts.visit_selected(indexes, |text| selected.push(text.spell(buffer).to_owned()))?;
            assert_eq!(selected, expected_copy);
            assert_eq!(list_texts(copy.bind(&open_columns(writer)?))?, expected_copy);
        }
    }
    assert_eq!(page_kinds, [true; 3]);
    Ok(())
}

#[test]
fn a_slice_orders_its_strings_by_first_use_unless_they_are_repeated_uuids() -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    for (kind, copy_count) in [(0, 1), (0, 2), (2, 2), (5, 1)] {
        let distinct_inputs = Vec::from_iter((0..40_000).map(|_| generate_text(rng, kind)));
        let (inputs, mut sorter) = (vec![distinct_inputs; copy_count].concat(), TextSorter::default());
        inputs.iter().for_each(|text| sorter.add(text.as_str().into()));
        let ((mut sorted, mut codes), mut writer) = (sorter.finish(TextOrder::Arbitrary), ContainerWriter::default());
        codes.push(0);
        codes.reverse();
        sorted.order_by_first_use(&mut codes);
        let descriptor = TextsDescriptor::write(&mut writer, &sorted, true);
        let has_unsorted_page =
            descriptor.pages.iter().any(|(page, _)| matches!(page, PageDescriptor::UnsortedUuids(_)));
        assert_eq!(has_unsorted_page, (kind, copy_count) == (0, 1));
        assert_eq!(codes[..2] == [0, 1], (kind, copy_count) != (0, 2));
        let texts = list_texts(descriptor.bind(&open_columns(writer)?))?;
        assert!(codes[1..].iter().map(|&code| &texts[code as usize - 1]).eq(inputs.iter().rev()));
    }
    Ok(())
}
