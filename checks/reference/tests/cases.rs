//! The scripted cases on the reference engine.

userseq_testkit::define_case_tests!(anyhow::Ok(userseq_testkit::ReferenceDataset::default()));
