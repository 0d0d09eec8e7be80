//! Text compression with FSST, which replaces substrings of up to 8 bytes by one-byte codes.
//!
//! Each string is compressed alone, so it can be read or copied alone. It is compressed together with a terminator,
//! so that many consecutive strings can also be decompressed or searched as one stream.

use fsst::{Compressor, Decompressor, ESCAPE_CODE, Symbol};
use serde::{Deserialize, Serialize};
use userseq_model::TextColumn;

/// Ends each compressed string. A string that contains it is not compressed.
pub(crate) const TERMINATOR: u8 = 0;
const SYMBOL_COUNT: usize = 255;
const MAX_SYMBOL_BYTES: usize = 8;
/// The library draws 16 kB from the sample.
const SAMPLE_TEXT_COUNT: usize = 2048;

/// The substring of each code.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(try_from = "Vec<Vec<u8>>", into = "Vec<Vec<u8>>")]
pub(crate) struct SymbolTable {
    symbols: [Symbol; SYMBOL_COUNT],
    lengths: [u8; SYMBOL_COUNT],
}

impl TryFrom<Vec<Vec<u8>>> for SymbolTable {
    type Error = &'static str;

    fn try_from(substrings: Vec<Vec<u8>>) -> Result<Self, Self::Error> {
        if substrings.len() != SYMBOL_COUNT || substrings.iter().any(|bytes| bytes.len() > MAX_SYMBOL_BYTES) {
            return Err("a symbol table must have 255 symbols of at most 8 bytes");
        }
        let create_symbol = |bytes: &[u8]| {
            let mut padded = [0; MAX_SYMBOL_BYTES];
            padded[..bytes.len()].copy_from_slice(bytes);
            Symbol::from_slice(&padded)
        };
        Ok(Self {
            symbols: std::array::from_fn(|code| create_symbol(&substrings[code])),
            lengths: std::array::from_fn(|code| substrings[code].len() as u8),
        })
    }
}

impl From<SymbolTable> for Vec<Vec<u8>> {
    fn from(table: SymbolTable) -> Self {
        let pairs = table.symbols.iter().zip(table.lengths);
        pairs.map(|(symbol, len)| symbol.to_u64().to_le_bytes()[..len.into()].to_vec()).collect()
    }
}

/// Returns whether the byte that follows `codes` is a literal.
#[inline]
fn ends_in_escape(codes: &[u8]) -> bool {
    codes.iter().rev().take_while(|&&code| code == ESCAPE_CODE).count() % 2 == 1
}

impl SymbolTable {
    /// Returns the substring of `code`, which is not the escape.
    #[inline]
    pub fn iter_bytes(&self, code: u8) -> impl DoubleEndedIterator<Item = u8> {
        self.symbols[usize::from(code)].to_u64().to_le_bytes().into_iter().take(self.lengths[usize::from(code)].into())
    }

    /// Returns whether the last byte that `codes` decompress to is the terminator.
    #[inline]
    pub fn is_terminated(&self, codes: &[u8]) -> bool {
        match codes.split_last() {
            Some((&literal, codes)) if ends_in_escape(codes) => literal == TERMINATOR,
            Some((&code, _)) if code != ESCAPE_CODE => self.iter_bytes(code).next_back() == Some(TERMINATOR),
            _ => false,
        }
    }

    /// Replaces the content of `output` by the terminated strings of `codes`, or by nothing if they end in an escape.
    #[inline]
    pub fn decompress(&self, codes: &[u8], output: &mut Vec<u8>) {
        output.clear();
        if ends_in_escape(codes) {
            return;
        }
        let decompressor = Decompressor::new(&self.symbols, &self.lengths);
        output.reserve(decompressor.max_decompression_capacity(codes) + MAX_SYMBOL_BYTES * MAX_SYMBOL_BYTES);
        let len = decompressor.decompress_into(codes, output.spare_capacity_mut());
        // SAFETY: `decompress_into` initialized the first `len` bytes.
        unsafe { output.set_len(len) };
    }
}

/// Compresses strings with a symbol table that was trained on similar ones.
pub(super) struct TextCompressor(Compressor);

impl TextCompressor {
    pub fn train(texts: &TextColumn) -> Self {
        let indexes = (0..texts.len()).step_by(texts.len().div_ceil(SAMPLE_TEXT_COUNT).max(1));
        let sample = Vec::from_iter(indexes.map(|index| [texts.get(index).as_bytes(), &[TERMINATOR]].concat()));
        Self(Compressor::train(&sample.iter().map(Vec::as_slice).collect()))
    }

    pub fn create_symbol_table(&self) -> SymbolTable {
        let (symbols, lengths) = (self.0.symbol_table(), self.0.symbol_lengths());
        SymbolTable {
            symbols: std::array::from_fn(|code| symbols.get(code).copied().unwrap_or(Symbol::ZERO)),
            lengths: std::array::from_fn(|code| lengths.get(code).copied().unwrap_or(0)),
        }
    }

    /// Appends the codes of each of `texts`, which end with their terminators, to `output`, and the offset at which they
    /// end to `end_offsets`.
    pub fn compress(&self, texts: &[&[u8]], output: &mut Vec<u8>, end_offsets: &mut Vec<u64>) {
        self.0.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(texts, output, end_offsets);
    }
}
