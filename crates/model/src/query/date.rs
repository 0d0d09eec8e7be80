//! The calendar date at the start of a text, which file readers and [lookup keys](super::KeyReading) read alike.

use jiff::civil::Date;

const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAY_NAMES: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// The unread rest of a text.
pub struct Scanner<'a>(pub &'a str);

impl<'a> Scanner<'a> {
    /// Takes up to `max_length` bytes for which `predicate` holds.
    #[inline]
    pub fn take_while(&mut self, max_length: usize, predicate: impl Fn(&u8) -> bool) -> &'a str {
        let length = self.0.bytes().take(max_length).take_while(predicate).count();
        let (taken, rest) = self.0.split_at(length);
        self.0 = rest;
        taken
    }

    /// Takes one to `max_length` (at most 9) digits; returns their value and their count.
    #[inline]
    pub fn take_number(&mut self, max_length: usize) -> Option<(i32, usize)> {
        let digits = self.take_while(max_length, u8::is_ascii_digit);
        let value = digits.bytes().fold(0, |value, digit| value * 10 + i32::from(digit - b'0'));
        (!digits.is_empty()).then_some((value, digits.len()))
    }

    /// Takes the next byte if it is one of the ASCII `choices`.
    #[inline]
    pub fn take_one_of(&mut self, choices: &[u8]) -> Option<u8> {
        self.take_while(1, |byte| choices.contains(byte)).bytes().next()
    }

    /// Takes the ASCII `word` in any letter case.
    #[inline]
    pub fn take_word(&mut self, word: &str) -> bool {
        let is_match = self.0.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word));
        if is_match {
            self.0 = &self.0[word.len()..];
        }
        is_match
    }

    /// Drops leading whitespace.
    pub fn skip_spaces(&mut self) {
        self.0 = self.0.trim_start();
    }

    fn skip_punctuation(&mut self) {
        self.take_while(3, |byte| b" -/.,".contains(byte));
    }

    /// Takes one of `names`, whole or abbreviated to three letters or more; returns its position, from 1.
    fn take_name(&mut self, names: &[&str]) -> Option<i32> {
        let mut rest = Scanner(self.0);
        let word = rest.take_while(usize::MAX, u8::is_ascii_alphabetic);
        let index = names.iter().position(|name| word.len() >= 3 && Scanner(name).take_word(word))?;
        rest.skip_punctuation();
        self.0 = rest.0;
        Some(index as i32 + 1)
    }

    fn take_year(&mut self) -> Option<(i32, usize)> {
        match self.take_number(4)? {
            (year, 4) => Some((year, 4)),
            // The hour of a time without a year, as in `Nov 13 09:15:00`. Apache's logs have a whole time after the colon.
            (_, 2) if self.0.starts_with(':') && self.0.split([' ', '+', '-']).next()?.matches(':').count() < 3 => None,
            (year, 2) => Some((year + if year < 69 { 2000 } else { 1900 }, 2)),
            _ => None,
        }
    }
}

/// What a date means under each order of day and month.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateReadings {
    /// The date if the day is the first number.
    pub day_first: Option<Date>,
    /// The date if the month is the first number.
    pub month_first: Option<Date>,
    /// Three two-digit numbers: the first one could also be the year.
    pub has_short_year: bool,
}

impl DateReadings {
    /// Parses the date at the start of `text`.
    pub fn parse(text: &str) -> Option<Self> {
        Self::take(&mut Scanner(text))
    }

    /// Takes the date at the start of `scanner`.
    #[inline]
    pub fn take(scanner: &mut Scanner<'_>) -> Option<Self> {
        let (first, digit_count) = match scanner.take_number(8) {
            Some(number) => number,
            None => {
                scanner.take_name(&WEEKDAY_NAMES);
                if let Some(month) = scanner.take_name(&MONTH_NAMES) {
                    let (day, _) = scanner.take_number(2)?;
                    scanner.skip_punctuation();
                    return Self::from_parts(scanner.take_year()?.0, month, day);
                }
                scanner.take_number(2)?
            }
        };
        match digit_count {
            8 => Self::from_parts(first / 10_000, first / 100 % 100, first % 100),
            4 => {
                let separator = scanner.take_one_of(b"-/.")?;
                let (month, month_length) = scanner.take_number(2)?;
                scanner.take_one_of(&[separator])?;
                let (day, day_length) = scanner.take_number(2)?;
                let is_cut_off = separator == b'-' && day_length < month_length && scanner.0.is_empty();
                Self::from_parts(first, month, day).filter(|_| !is_cut_off)
            }
            1 | 2 => Self::take_with_year_last(first, scanner),
            _ => None,
        }
    }

    fn take_with_year_last(first: i32, scanner: &mut Scanner<'_>) -> Option<Self> {
        let separator = scanner.take_one_of(b"-/. ")?;
        scanner.skip_spaces();
        if let Some(month) = scanner.take_name(&MONTH_NAMES) {
            return Self::from_parts(scanner.take_year()?.0, month, first);
        }
        let (second, _) = scanner.take_number(2)?;
        scanner.take_one_of(&[separator])?;
        let (year, year_length) = scanner.take_year()?;
        let (day_first, month_first) = (build_date(year, second, first), build_date(year, first, second));
        day_first.or(month_first).map(|_| Self { day_first, month_first, has_short_year: year_length == 2 })
    }

    #[inline]
    fn from_parts(year: i32, month: i32, day: i32) -> Option<Self> {
        let date = Some(build_date(year, month, day)?);
        Some(Self { day_first: date, month_first: date, has_short_year: false })
    }
}

/// Parses a text that is nothing but a date, which starts with a digit and has a year of four digits.
#[inline]
pub fn parse_plain_date(text: &str) -> Option<DateReadings> {
    let has_year = matches!(
        text.as_bytes(),
        [b'1' | b'2', _, _, _, b'-' | b'/' | b'.', ..]
            | [b'0'..=b'9', .., b'-' | b'/' | b'.' | b' ', b'1' | b'2', _, _, _]
    );
    let mut scanner = Scanner(text);
    has_year.then(|| DateReadings::take(&mut scanner))?.filter(|_| scanner.0.is_empty())
}

/// `year` has at most four digits, `month` and `day` at most two.
#[inline]
fn build_date(year: i32, month: i32, day: i32) -> Option<Date> {
    Date::new(year as i16, month as i8, day as i8).ok()
}
