//! The machines of a cluster, as an operator lists them: one `HOST [ZONE]` per line.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::inputs::read_text_file;

const DEFAULT_ZONE: &str = "default";
/// The number of hosts that a host asks for the cluster.
const SEED_COUNT: usize = 3;
/// Each set of seeds serves this many further sets, so that no host admits the whole cluster.
const SEED_FAN_OUT: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub zone: String,
}

/// Returns the hosts in the file at `path`. There is at least one, and their names are distinct.
pub fn read_hosts(path: &Path) -> Result<Vec<Host>> {
    parse_hosts(&read_text_file(path)?).with_context(|| path.display().to_string())
}

fn parse_hosts(text: &str) -> Result<Vec<Host>> {
    let (mut hosts, mut names) = (Vec::new(), BTreeSet::new());
    for (line, line_number) in text.lines().zip(1..) {
        let content = line.split_once('#').map_or(line, |(content, _)| content);
        let (name, zone) = match content.split_whitespace().collect::<Vec<_>>()[..] {
            [] => continue,
            [name] => (name, DEFAULT_ZONE),
            [name, zone] => (name, zone),
            _ => bail!("line {line_number} is {line:?}, expected HOST or HOST ZONE"),
        };
        let is_ipv6 = name.starts_with('[') && name.ends_with(']');
        ensure!(
            is_ipv6 || !name.contains([':', ',', '/']),
            "line {line_number}: {name:?} is not a host name; give the port with --port and the zone after a space"
        );
        ensure!(names.insert(name), "line {line_number}: host {name:?} is listed twice");
        hosts.push(Host { name: name.to_owned(), zone: zone.to_owned() });
    }
    ensure!(!hosts.is_empty(), "no host is listed");
    Ok(hosts)
}

/// Returns the hosts that host `index` asks for the cluster. Following them always leads to the first host.
pub fn select_seeds(hosts: &[Host], index: usize) -> &[Host] {
    let first_index = (index / SEED_COUNT).saturating_sub(1) / SEED_FAN_OUT * SEED_COUNT;
    &hosts[first_index..hosts.len().min(first_index + SEED_COUNT)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comments_blank_lines_and_line_endings_are_ignored() {
        let hosts = parse_hosts("# rack 1\r\na1 east # new\r\n\r\n  [::1]\n").unwrap();
        let hosts: Vec<_> = hosts.iter().map(|host| (host.name.as_str(), host.zone.as_str())).collect();
        assert_eq!(hosts, [("a1", "east"), ("[::1]", "default")]);
    }

    #[test]
    fn errors_name_the_line() {
        for text in ["a\nb east extra", "a\na west", "a\nb:7700", "a\nb,east"] {
            assert!(parse_hosts(text).unwrap_err().to_string().starts_with("line 2"), "{text:?}");
        }
        assert!(parse_hosts("# nothing\n").is_err());
    }

    #[test]
    fn seeds_come_earlier_and_serve_a_bounded_number_of_hosts() {
        let hosts = parse_hosts(&(0..1000).map(|index| format!("{index}\n")).collect::<String>()).unwrap();
        let mut client_counts = vec![0; hosts.len()];
        for index in 0..hosts.len() {
            for seed_index in select_seeds(&hosts, index).iter().map(|seed| seed.name.parse::<usize>().unwrap()) {
                assert!(seed_index < index.max(SEED_COUNT));
                client_counts[seed_index] += 1;
            }
        }
        assert_eq!(client_counts.into_iter().max(), Some(SEED_COUNT * (SEED_FAN_OUT + 1)));
    }
}
