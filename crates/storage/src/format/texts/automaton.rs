//! Matches a regex against compressed strings without decompressing them.
//!
//! The regex's DFA is composed with the symbol table, so that one look-up consumes a code of up to 8 bytes. A terminator
//! leads to a copy of the start state that tells the outcome, so a page is one stream without a branch for each string.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u16x32};
use fsst::ESCAPE_CODE;
use hashbrown::HashMap;
use regex_automata::Input;
use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};

use super::neutral_codes::NeutralCodes;
use super::symbols::{SymbolTable, TERMINATOR};

pub(super) const CODE_COUNT: usize = 256;
const MAX_STATE_COUNT: usize = 256;
/// The parts of a block that are run side by side, which hides the latency of each look-up.
const LANE_COUNT: usize = 10;
/// Not a power of two, so that the lanes use different sets of the cache.
const LANE_LEN: usize = 9 * 64;
pub(super) const BLOCK_LEN: usize = LANE_COUNT * LANE_LEN;

/// The index of a state's first transition in the table.
pub(super) type StateOffset = u16;

/// What is known about a string.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(super) enum Outcome {
    Rejected,
    Accepted,
    /// The string needs a state that the table lacks, so it must be decompressed and tested.
    Unknown,
}

impl Outcome {
    /// Returns the state at the start of a string that follows one with this outcome.
    pub const fn get_start_state(self) -> StateOffset {
        (self as usize * CODE_COUNT) as StateOffset
    }
}

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
enum State {
    /// At the start of a string, after one with this outcome.
    Start(Outcome),
    /// Within a string whose remaining bytes do not matter.
    Decided(Outcome),
    Searching(LazyStateID),
}

/// A deterministic automaton over the codes of one dictionary.
pub struct CodeAutomaton {
    /// The next state at `state + code`. The three start states come first, in the order of [`Outcome`].
    transitions: Box<[StateOffset]>,
    neutral_codes: NeutralCodes,
}

struct TableBuilder {
    dfa: DFA,
    cache: Cache,
    start: LazyStateID,
    /// Each state in the order of the table, and whether the next code is a literal byte.
    states: Vec<(State, bool)>,
    offsets: HashMap<(State, bool), StateOffset>,
    /// Most transitions of a state lead to the same one.
    last_offset: StateOffset,
}

impl TableBuilder {
    fn new(regex: &str) -> Option<Self> {
        // Clearing the cache would invalidate the state ids, so the DFA fails instead.
        let config = DFA::config().unicode_word_boundary(true).minimum_cache_clear_count(Some(0));
        // An empty match counts only between two characters, which a DFA over bytes cannot tell.
        let dfa = DFA::builder().configure(config).build(regex).ok().filter(|dfa| !dfa.get_nfa().has_empty())?;
        let mut cache = dfa.create_cache();
        let start = dfa.start_state_forward(&mut cache, &Input::new("")).ok()?;
        let mut builder = Self { dfa, cache, start, states: Vec::new(), offsets: HashMap::new(), last_offset: 0 };
        let outcomes = [Outcome::Rejected, Outcome::Accepted, Outcome::Unknown];
        for is_escaped in [false, true] {
            for state in [outcomes.map(State::Start), outcomes.map(State::Decided)].concat() {
                builder.find_offset(state, is_escaped);
            }
        }
        Some(builder)
    }

    /// Adds the state to the table if it is new and there is room.
    fn find_offset(&mut self, state: State, is_escaped: bool) -> StateOffset {
        if self.states.get(usize::from(self.last_offset) / CODE_COUNT) == Some(&(state, is_escaped)) {
            return self.last_offset;
        } else if let Some(&offset) = self.offsets.get(&(state, is_escaped)) {
            self.last_offset = offset;
            return offset;
        } else if self.states.len() == MAX_STATE_COUNT {
            return self.offsets[&(State::Decided(Outcome::Unknown), is_escaped)];
        }
        let offset = (self.states.len() * CODE_COUNT) as StateOffset;
        self.states.push((state, is_escaped));
        self.offsets.insert((state, is_escaped), offset);
        offset
    }

    fn consume_byte(&mut self, state: State, byte: u8) -> State {
        let id = match state {
            State::Start(_) => self.start,
            State::Decided(outcome) if byte == TERMINATOR => return State::Start(outcome),
            State::Decided(_) => return state,
            State::Searching(id) => id,
        };
        if byte == TERMINATOR {
            return State::Start(match self.dfa.next_eoi_state(&mut self.cache, id) {
                Ok(id) if id.is_match() => Outcome::Accepted,
                Ok(_) => Outcome::Rejected,
                Err(_) => Outcome::Unknown,
            });
        }
        match self.dfa.next_state(&mut self.cache, id, byte) {
            Ok(id) if id.is_match() => State::Decided(Outcome::Accepted),
            Ok(id) if id.is_dead() => State::Decided(Outcome::Rejected),
            Ok(id) if !id.is_quit() => State::Searching(id),
            _ => State::Decided(Outcome::Unknown),
        }
    }

    fn compute_transition(&mut self, (state, is_escaped): (State, bool), code: u8, table: &SymbolTable) -> StateOffset {
        let next_state = match (state, is_escaped) {
            (_, false) if code == ESCAPE_CODE => return self.find_offset(state, true),
            (_, false) => table.iter_bytes(code).fold(state, |state, byte| self.consume_byte(state, byte)),
            // Literals are rare, and a Unicode class would fill the table with the states within characters.
            (State::Start(_) | State::Searching(_), true) if !code.is_ascii() => State::Decided(Outcome::Unknown),
            (_, true) => self.consume_byte(state, code),
        };
        self.find_offset(next_state, false)
    }
}

impl CodeAutomaton {
    /// Returns nothing if `regex` is invalid, is very large or may match an empty string.
    pub(super) fn new(regex: &str, symbols: &SymbolTable) -> Option<Self> {
        let (mut builder, mut transitions) = (TableBuilder::new(regex)?, Vec::new());
        while let Some(&state) = builder.states.get(transitions.len() / CODE_COUNT) {
            transitions.extend((0..=u8::MAX).map(|code| builder.compute_transition(state, code, symbols)));
        }
        let unescaped_states = builder.states.iter().zip(transitions.as_chunks().0).filter(|(state, _)| !state.1);
        let neutral_codes = NeutralCodes::find(&transitions, &Vec::from_iter(unescaped_states.map(|(_, row)| row)));
        Some(Self { transitions: transitions.into(), neutral_codes })
    }

    /// Returns the memory that the table takes.
    pub fn byte_count(&self) -> usize {
        size_of_val(&*self.transitions)
    }

    /// Calls `visit` with the index and the outcome of each string of `codes` that is not rejected. Returns the number
    /// of strings.
    pub(super) fn search(&self, codes: &[u8], mut visit: impl FnMut(usize, Outcome)) -> usize {
        let (mut states, mut state, mut text_count) = ([0; BLOCK_LEN], 0, 0);
        self.neutral_codes.visit_blocks(codes, |block, len| {
            self.run_lanes(block, &mut states);
            state = self.correct_lanes(state, &block[..len], &mut states);
            states[len..].fill(StateOffset::MAX);
            dispatch!(Level::new(), simd => visit_outcomes(simd, &states, &mut text_count, &mut visit));
        });
        text_count
    }

    /// Sets `states` to the state after each code, as if each lane began with a string.
    #[inline(never)]
    fn run_lanes(&self, codes: &[u8; BLOCK_LEN], states: &mut [StateOffset; BLOCK_LEN]) {
        let mut lane_states = [0; LANE_COUNT];
        for position in 0..LANE_LEN {
            for (lane, state) in lane_states.iter_mut().enumerate() {
                let index = lane * LANE_LEN + position;
                // SAFETY: `state` is 0 or a value of the table, which has all 256 transitions of each of those.
                states[index] = unsafe { *self.transitions.get_unchecked(*state | usize::from(codes[index])) };
                *state = states[index].into();
            }
        }
    }

    /// Runs each lane again from its real first state until the two runs agree, which they nearly always do within one
    /// string. `state` precedes `codes`. Returns the state that follows them.
    fn correct_lanes(&self, mut state: StateOffset, codes: &[u8], states: &mut [StateOffset]) -> StateOffset {
        for (codes, states) in codes.chunks(LANE_LEN).zip(states.chunks_mut(LANE_LEN)) {
            for (&code, guessed_state) in codes.iter().zip(&mut *states) {
                state = self.transitions[usize::from(state | StateOffset::from(code))];
                if std::mem::replace(guessed_state, state) == state {
                    break;
                }
            }
            state = states[codes.len() - 1];
        }
        state
    }
}

/// Adds the start states among `states` to `text_count`, and visits those that follow a string that is not rejected.
#[inline(always)]
fn visit_outcomes<S: Simd>(
    simd: S,
    states: &[StateOffset; BLOCK_LEN],
    text_count: &mut usize,
    visit: &mut impl FnMut(usize, Outcome),
) {
    for states in states.as_chunks::<64>().0 {
        let (mut ends, mut hits) = (0, 0);
        for shift in [0, 32] {
            let vector = u16x32::from_slice(simd, &states[shift..][..32]);
            ends |= vector.simd_le(u16x32::splat(simd, Outcome::Unknown.get_start_state())).to_bitmask() << shift;
            hits |= vector.simd_gt(u16x32::splat(simd, Outcome::Rejected.get_start_state())).to_bitmask() << shift;
        }
        hits &= ends;
        while hits != 0 {
            let position = hits.trailing_zeros() as usize;
            let is_accepted = states[position] == Outcome::Accepted.get_start_state();
            let index = *text_count + (ends & !(u64::MAX << position)).count_ones() as usize;
            visit(index, if is_accepted { Outcome::Accepted } else { Outcome::Unknown });
            hits &= hits - 1;
        }
        *text_count += ends.count_ones() as usize;
    }
}
