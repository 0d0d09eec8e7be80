//! Finds the users with the most events. A user's rank is the complement of their event count.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::Users;
use userseq_model::{Query, Result, Timestamp};

use super::ranking::UserRanking;
use super::{EVENTS, describe_reads};
use crate::analysis::{Analysis, Conclusion, Scan};
use crate::partial::Aggregate;
use crate::scan::{OpenUnit, Reads, visit_units};
use crate::scan_output::ScanOutput;
use crate::{ScanError, ScanRequest};

impl Analysis for Users {
    fn describe_reads(&self, query: &Query) -> Reads {
        describe_reads(query, &self.events)
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        Ok(ScanOutput::Bounded(Aggregate::Users(find_heaviest_users(scan, scan.request.query().limit)?)))
    }

    fn conclude_round(&self, _: &ScanRequest, aggregate: Aggregate, _: Timestamp) -> Result<Conclusion> {
        Ok(Conclusion::Done(aggregate.into_users().build_result(|rank| Some(!rank))))
    }
}

fn find_heaviest_users(scan: &Scan, limit: usize) -> Result<UserRanking, ScanError> {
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
    Ok(std::mem::take(&mut *ranking.lock()))
}
