//! Finds the users with the most events. A user's rank is the complement of their event count.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::QueryResult;

use super::ranking::UserRanking;
use super::{EVENTS, LookupPartial};
use crate::engine::Scan;
use crate::scan::{OpenUnit, visit_units};
use crate::{Partial, ScanError};

pub(crate) fn find_heaviest_users(scan: &Scan, limit: usize) -> Result<Partial, ScanError> {
    let ranking = Arc::new(Mutex::new(UserRanking::new(limit)));
    let (shared_ranking, range) = (ranking.clone(), scan.plan.range.clone());
    let rank_users = move |unit: &OpenUnit| {
        let mut min_count = (!shared_ranking.lock().get_max_rank()).max(1);
        for user in unit.identify_users()? {
            let series = user.events.get_series(EVENTS);
            // The number of rows bounds the count, so few users need a column to be read.
            if series.count_rows() as u64 >= min_count
                && let event_count = series.count_events(&range) as u64
                && event_count >= min_count
            {
                let mut ranking = shared_ranking.lock();
                ranking.add_user(!event_count, user.id);
                min_count = min_count.max(!ranking.get_max_rank());
            }
        }
        Ok(0)
    };
    visit_units(scan.pool, scan.plan, scan.control, |_| true, rank_users)?;
    let users = std::mem::take(&mut *ranking.lock());
    Ok(Partial { lookup: LookupPartial { users, ..LookupPartial::default() }, ..Partial::default() })
}

pub(crate) fn build_result(partial: LookupPartial) -> QueryResult {
    partial.users.build_result(|rank| Some(!rank))
}
