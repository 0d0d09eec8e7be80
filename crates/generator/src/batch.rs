//! Collects generated events into an [`EventBatch`] whose dictionaries hold only the values in use.

use foldhash::HashMap;
use userseq_model::{
    DEFAULT_EVENT_ORDER, DictionaryColumn, EventBatch, NumberColumn, PropertyColumn, PropertyType, Schema, Timestamp,
};

use crate::Generator;
use crate::behavior::{Action, DEVICES};
use crate::population::User;

/// The values of the property `channel`.
pub const CHANNELS: [&str; 8] = ["display", "video", "search", "social", "native", "email", "affiliate", "ctv"];
const PROPERTIES: [(&str, PropertyType); 5] = [
    ("campaign", PropertyType::String),
    ("channel", PropertyType::String),
    ("page", PropertyType::String),
    ("device", PropertyType::String),
    ("revenue", PropertyType::Decimal),
];

pub(crate) fn build_schema() -> Schema {
    Schema::with_properties(PROPERTIES).expect("the property names are valid")
}

/// An event as numbers.
#[derive(Clone, Copy)]
pub(crate) struct GeneratedEvent {
    pub user: User,
    /// Not yet rounded to the configured resolution.
    pub timestamp: Timestamp,
    pub event_number: u64,
    pub action: Action,
    pub device: u32,
}

pub(crate) struct BatchBuilder<'a> {
    generator: &'a Generator,
    batch: EventBatch,
    /// Ranks plus 1, and 0 for null; `finish` turns them into dictionary codes.
    event_types: Vec<u32>,
    campaigns: Vec<u32>,
    pages: Vec<u32>,
    devices: Vec<u32>,
    revenues: NumberColumn,
}

impl<'a> BatchBuilder<'a> {
    pub(crate) fn new(generator: &'a Generator, event_count: usize) -> Self {
        let mut batch = EventBatch { timestamps: Vec::with_capacity(event_count), ..EventBatch::default() };
        batch.user_ids.words.reserve(event_count);
        batch.event_ids.words.reserve(event_count);
        let [event_types, campaigns, pages, devices] = std::array::from_fn(|_| Vec::with_capacity(event_count));
        let revenues = NumberColumn {
            values: Vec::with_capacity(event_count),
            validity: Vec::with_capacity(event_count),
            extensions: Vec::new(),
        };
        Self { generator, batch, event_types, campaigns, pages, devices, revenues }
    }

    #[inline]
    pub(crate) fn push(&mut self, event: GeneratedEvent) {
        let Generator { config, ids, .. } = self.generator;
        ids.push_user_id(&mut self.batch.user_ids, event.user);
        ids.push_event_id(&mut self.batch.event_ids, event.event_number);
        self.batch
            .timestamps
            .push(event.timestamp - (event.timestamp - config.start).rem_euclid(config.timestamp_resolution));
        // The first four types are numbered as in the default event order.
        let (type_index, campaign, page, revenue) = match event.action {
            Action::Impression { campaign } => (0, campaign + 1, 0, None),
            Action::Click { campaign } => (1, campaign + 1, 0, None),
            Action::PageView { page } => (2, 0, page + 1, None),
            Action::Purchase { revenue } => (3, 0, 0, Some(revenue)),
            Action::Custom { type_index, page } => (4 + type_index, 0, page + 1, None),
        };
        self.event_types.push(type_index + 1);
        self.campaigns.push(campaign);
        self.pages.push(page);
        self.devices.push(event.device + 1);
        self.revenues.push(revenue);
    }

    pub(crate) fn finish(self) -> EventBatch {
        let get_channel = |&campaign: &u32| campaign.checked_sub(1).map_or(0, |rank| rank % CHANNELS.len() as u32 + 1);
        let channels =
            build_dictionary(self.campaigns.iter().map(get_channel).collect(), |rank| CHANNELS[rank].to_owned());
        let columns = [
            PropertyColumn::String(build_dictionary(self.campaigns, |rank| format!("c{rank}"))),
            PropertyColumn::String(channels),
            PropertyColumn::String(build_dictionary(self.pages, |rank| format!("/p/{rank}"))),
            PropertyColumn::String(build_dictionary(self.devices, |rank| DEVICES[rank].to_owned())),
            PropertyColumn::Decimal(self.revenues),
        ];
        let get_type_name = |rank: usize| {
            DEFAULT_EVENT_ORDER.get(rank).map_or_else(|| format!("action_{}", rank - 3), |&name| name.to_owned())
        };
        EventBatch {
            event_types: build_dictionary(self.event_types, get_type_name),
            properties: PROPERTIES.iter().map(|(name, _)| name.to_string()).zip(columns).collect(),
            ..self.batch
        }
    }
}

/// Replaces each rank plus 1 of `codes` by a dictionary code.
fn build_dictionary(mut codes: Vec<u32>, get_name: impl Fn(usize) -> String) -> DictionaryColumn {
    let (mut column, mut assigned_codes) = (DictionaryColumn::default(), HashMap::from_iter([(0, 0)]));
    for code in &mut codes {
        *code = *assigned_codes.entry(*code).or_insert_with(|| {
            column.dictionary.push(&get_name(*code as usize - 1));
            column.dictionary.len() as u32
        });
    }
    DictionaryColumn { codes, ..column }
}
