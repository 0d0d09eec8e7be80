use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Result;

const MAGIC: Magic = *b"TEST";

/// Returns the columns of `writer`, to be read with the descriptors that it returned.
pub(super) fn open_columns(writer: ContainerWriter) -> Result<Container> {
    let (stored, _) = StoredContainer::open::<Vec<u8>>(writer.finish(MAGIC, &Vec::<u8>::new()), "columns", MAGIC)?;
    Ok(Container::new(Arc::new(stored), Retention::Cached))
}

#[test]
fn ascending_values_round_trip_in_any_order_of_access() -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for len in [0, 1, 63, 64, 65, 1000] {
        for shifts in [0..1, 0..64, 54..55, 63..64] {
            let mut values = Vec::from_iter((0..len).map(|_| rng.random::<u64>() >> rng.random_range(shifts.clone())));
            values.sort_unstable();
            let mut writer = ContainerWriter::default();
            let descriptor = AscendingDescriptor::write(&mut writer, &values);
            let container = open_columns(writer)?;
            let column = descriptor.read(&container)?;
            assert_eq!(Vec::from_iter(column.iter_from(0)), values);
            let (mut cursor, mut index) = (column.iter_from(len), 0);
            for _ in 0..500 {
                index = (index + (rng.random::<u8>() >> rng.random_range(0..8)) as usize) % (len + 2);
                assert_eq!(cursor.seek(index), values.get(index).copied());
                let bound = values.get(index).map_or(u64::MAX, |value| value.saturating_add(rng.random_range(0..2)));
                assert_eq!(column.count_below(bound), values.partition_point(|&value| value < bound));
            }
        }
    }
    Ok(())
}

#[test]
fn only_exact_spellings_are_uuids() {
    let text = "67e55044-10b1-426f-9247-bb680e5fe0c8";
    let digits = text.replace('-', "");
    for text in [text, &text.to_uppercase(), &digits, &digits.to_uppercase(), "00000000-0000-0000-0000-000000000000"] {
        assert_eq!(StyledUuid::parse(text).unwrap().spell(&mut IdBuffer::default()), text);
    }
    for text in [&text.replace('f', "F"), &text.replace('-', "_"), &text.replace('f', "g"), &format!("{{{text}}}")] {
        assert!(StyledUuid::parse(text).is_none(), "{text}");
    }
}

/// Returns the cells of `row_count` rows that suit the layout named `layout`.
fn generate_cells(rng: &mut ChaCha8Rng, layout: &str, is_string: bool, entry_offsets: &[u32]) -> Vec<Cell> {
    let (mut cell, number_shift) = (Cell::default(), rng.random_range(0..50));
    let generate_cell = |row: u32| {
        let (is_new, null_probability) = match layout {
            "PerRow" => (true, 0.1),
            "PerEntry" => (entry_offsets.contains(&row), 0.1),
            "RunLength" => (rng.random_ratio(1, 30), 0.1),
            _ => (true, 0.98),
        };
        if is_new {
            cell = match is_string {
                _ if rng.random_bool(null_probability) => Cell::default(),
                true => Cell { number: 0, code: rng.random_range(1..1000) },
                false => Cell { number: rng.random::<i64>() >> number_shift, code: 1 },
            };
        }
        cell
    };
    (0..entry_offsets[entry_offsets.len() - 1]).map(generate_cell).collect()
}

#[test]
fn each_layout_is_chosen_where_it_fits_and_keeps_every_value() -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let entry_offsets = Vec::from_iter((0..200).map(|entry| entry * entry / 10 + entry));
    let row_count = entry_offsets[199] as usize;
    let mut all_codes = CodeSet::new(1000);
    (1..=1000).for_each(|code| all_codes.insert(code));
    let code_map = all_codes.into_compacting_map();
    let normalize = |cell: Cell| if cell.code == 0 { Cell::default() } else { cell };
    for layout in ["PerRow", "PerEntry", "RunLength", "Sparse"].repeat(6) {
        let is_string = rng.random();
        let expected = generate_cells(rng, layout, is_string, &entry_offsets);
        let mut cells =
            Cells::new(is_string, if layout == "Sparse" && rng.random() { 0 } else { row_count }, row_count);
        let values = expected.iter().enumerate().filter(|(_, cell)| cell.code != 0);
        values.for_each(|(row, &cell)| cells.push(row..row + 1, cell));
        if cells.rows.is_none() {
            cells.make_dense(row_count);
        }
        let mut writer = ContainerWriter::default();
        let offsets = writer.write_column(entry_offsets.iter().map(|&offset| offset.into()));
        let descriptor = PropertyDescriptor::write(&mut writer, 0, &mut cells, &entry_offsets).unwrap();
        assert!(format!("{:?}", descriptor.layout).starts_with(layout), "{layout}: {:?}", descriptor.layout);
        let container = open_columns(writer)?;
        let stored = descriptor.read(&container, &offsets)?;

        let expanded = stored.expand(row_count, is_string);
        let PropertyView { values, validity } = expanded.as_view();
        let read_cell = |row| match is_string {
            true => Cell { number: 0, code: values.get(row) as u32 },
            false => normalize(Cell { number: values.get(row), code: validity.get(row) as u32 }),
        };
        assert_eq!(Vec::from_iter((0..row_count).map(read_cell)), expected);

        let range = rng.random_range(0..row_count / 2)..rng.random_range(row_count / 2..=row_count);
        let listed = Vec::from_iter(range.clone().filter(|_| rng.random()));
        let mut decoded = Cells::new(is_string, if rng.random() { 0 } else { row_count }, row_count);
        stored.append_cells(range.clone(), 0, &code_map, &mut decoded);
        stored.append_cells(&listed[..], range.len(), &code_map, &mut decoded);
        for (row, output_row) in range.chain(listed).zip(0..) {
            assert_eq!(normalize(decoded.get(output_row)), expected[row]);
        }
    }
    Ok(())
}

#[test]
fn a_changed_byte_leaves_a_uuid_only_if_it_is_spelled_again_exactly() {
    for text in ["67e55044-10b1-426f-9247-bb680e5fe0c8", "67E5504410B1426F9247BB680E5FE0C8"] {
        for (index, byte) in (0..text.len()).flat_map(|index| (0..128).map(move |byte| (index, byte))) {
            let mut changed = text.to_owned();
            changed.replace_range(index..=index, char::from(byte).encode_utf8(&mut [0; 4]));
            StyledUuid::parse(&changed).inspect(|uuid| assert_eq!(uuid.spell(&mut IdBuffer::default()), changed));
        }
        assert!(StyledUuid::parse(&format!("é{}", &text[2..])).is_none());
    }
}
