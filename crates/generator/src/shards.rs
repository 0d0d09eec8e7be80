//! Divides the users into shards, and finds a shard's rows in the feeds without generating the others.
//!
//! A shard is one bot, or consecutive people with about a million history events and a range of the new users. The user
//! of a feed's row is a monotonic function of one random number, so its highest bits exclude most rows of other shards.

use std::ops::Range;

use userseq_model::EventBatch;

use crate::population::{Population, User};
use crate::random::{Random, Stream, StreamKind};
use crate::{FeedKind, Generator};

/// A [`ShardFilter`] divides the `rank_bits` into at least this many buckets per shard, up to [`MAX_BUCKET_COUNT`].
const BUCKETS_PER_SHARD: usize = 16;
const MAX_BUCKET_COUNT: usize = 1 << 22;

impl Generator {
    /// Returns the number of shards into which the users are divided. The last ones are the bots.
    pub fn user_shard_count(&self) -> usize {
        (self.count_person_parts() + self.population.bot_count) as usize
    }

    /// Generates the whole history of the users of `shard_index`.
    pub fn generate_shard_history(&self, shard_index: usize) -> impl Iterator<Item = EventBatch> {
        let bot_number = (shard_index as u64).checked_sub(self.count_person_parts());
        (0..bot_number.map_or(1, |_| self.count_bot_slices())).map(move |slice_index| {
            self.build_batch(&match bot_number {
                Some(bot_number) => self.generate_bot_slice(bot_number, slice_index),
                None => {
                    self.generate_people(self.find_first_person(shard_index)..self.find_first_person(shard_index + 1))
                }
            })
        })
    }

    /// Returns the lowest index of a person whose shard is at least `shard_index`, or else the number of people.
    fn find_first_person(&self, shard_index: usize) -> u64 {
        let mut indexes = 0..self.population.person_count;
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            indexes = if self.get_shard(User(middle)) < shard_index {
                middle + 1..indexes.end
            } else {
                indexes.start..middle
            };
        }
        indexes.start
    }

    fn get_shard(&self, user: User) -> usize {
        let (population, shard_count) = (&self.population, self.count_person_parts());
        let scale_index = |index, count| (u128::from(index) * u128::from(shard_count) / u128::from(count)) as usize;
        match (user.get_bot_number(), user.0.checked_sub(population.person_count)) {
            (Some(bot_number), _) => (shard_count + bot_number) as usize,
            (None, Some(new_user_index)) => scale_index(new_user_index, population.count_new_users()),
            (None, None) => scale_index(population.count_events_before(user.0), population.person_event_count),
        }
    }
}

/// Finds the rows of some shards in the feeds.
pub struct ShardFilter<'a> {
    generator: &'a Generator,
    shards: &'a [usize],
    has_bot: bool,
    /// One bit for each value of `rank_bits >> bucket_shift`. It is set if that may select a user of `shards`.
    bucket_words: Vec<u64>,
    bucket_shift: u32,
}

impl<'a> ShardFilter<'a> {
    /// `shards` must be sorted.
    pub fn new(generator: &'a Generator, shards: &'a [usize]) -> Self {
        let bucket_count = (generator.user_shard_count() * BUCKETS_PER_SHARD).next_power_of_two().min(MAX_BUCKET_COUNT);
        let bucket_shift = u64::BITS - bucket_count.ilog2();
        let mut bucket_words = vec![0; bucket_count.div_ceil(64)];
        for bucket in 0..bucket_count {
            let lowest_bits = (bucket as u64) << bucket_shift;
            let is_selected = [Population::select_person, Population::select_new_user].iter().any(|select_user| {
                let [first_shard, last_shard] = [lowest_bits, lowest_bits | ((1 << bucket_shift) - 1)]
                    .map(|rank_bits| generator.get_shard(select_user(&generator.population, rank_bits)));
                shards
                    .get(shards.partition_point(|shard| *shard < first_shard))
                    .is_some_and(|shard| *shard <= last_shard)
            });
            bucket_words[bucket / 64] |= u64::from(is_selected) << (bucket % 64);
        }
        let has_bot = shards.last().is_some_and(|shard| *shard as u64 >= generator.count_person_parts());
        Self { generator, shards, has_bot, bucket_words, bucket_shift }
    }

    /// Returns, in order, each of `positions` whose row belongs to one of the shards, with that shard.
    pub fn find_rows(&self, kind: FeedKind, positions: Range<u64>) -> Vec<(u64, usize)> {
        let generator = self.generator;
        let find_row = |position| {
            let origin = generator.find_origin(kind, position);
            let random = &mut Random::new(generator.config.seed, origin.stream_kind, origin.position);
            let shard = generator.get_shard(generator.population.draw_user(random));
            self.shards.binary_search(&shard).is_ok().then_some((position, shard))
        };
        self.list_candidates(kind, positions).into_iter().filter_map(find_row).collect()
    }

    /// Returns a superset of the positions of [`Self::find_rows`].
    fn list_candidates(&self, kind: FeedKind, positions: Range<u64>) -> Vec<u64> {
        let [live, duplicate, nightly_only] = [StreamKind::Live, StreamKind::Duplicate, StreamKind::NightlyOnly]
            .map(|stream_kind| Stream::new(self.generator.config.seed, stream_kind));
        let mut candidates = Vec::new();
        for position in positions {
            let has_other_origin = match kind {
                FeedKind::Live => self.generator.draw_duplication(&mut duplicate.create_random(position)),
                FeedKind::Nightly => self.may_select_user(nightly_only, position),
            };
            if has_other_origin || self.may_select_user(live, position) {
                candidates.push(position);
            }
        }
        candidates
    }

    #[inline(always)]
    fn may_select_user(&self, stream: Stream, position: u64) -> bool {
        let create_random = || stream.create_random(position);
        let bucket = (Population::draw_rank_bits(&mut create_random()) >> self.bucket_shift) as usize;
        self.bucket_words[bucket / 64] >> (bucket % 64) & 1 == 1
            || (self.has_bot && self.generator.population.draw_bot(&mut create_random()).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Shape};

    const POSITIONS: Range<u64> = 4_000_000_000..4_000_200_000;

    #[test]
    fn a_filter_finds_every_row_of_its_shards_and_examines_few_others() {
        for shape in [Shape::Narrow, Shape::Wide] {
            let generator = Generator::new(Config { event_count: 3_750_000_000, ..Config::from_shape(shape) }).unwrap();
            // The first part has the least active people, the second the most active, and the third a bot.
            for part_index in [0, 49, 50] {
                let shards = Vec::from_iter((part_index..generator.user_shard_count()).step_by(100));
                let filter = ShardFilter::new(&generator, &shards);
                for kind in [FeedKind::Live, FeedKind::Nightly] {
                    let rows = POSITIONS.map(|position| {
                        (position, generator.get_shard(generator.generate_feed_row(kind, position).user))
                    });
                    let expected = Vec::from_iter(rows.filter(|(_, shard)| shards.contains(shard)));
                    assert!(expected.len() > 1_000);
                    assert_eq!(filter.find_rows(kind, POSITIONS), expected, "{shape:?}, {kind:?}, part {part_index}");
                    assert!(filter.list_candidates(kind, POSITIONS).len() < POSITIONS.count() / 8);
                }
            }
        }
    }
}
