//! Chooses the nodes that a fault hits, from what the cluster says about itself.

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use userseq_client::wire::NodeStatus;
use userseq_testkit::random::Random;

/// A set of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultTargets {
    None,
    Leader,
    Voter,
    AnyNode,
    Zone,
    /// Always the same zone, so that damage that nothing has read yet never reaches two replicas.
    FirstZone,
    NamedZone(&'static str),
    NodeOfLargestZone,
    /// As many nodes as possible without two replicas of any partition.
    OneReplicaOfEachPartition,
    /// Two replicas of one partition, so that no new snapshot can be published.
    MajorityOfOnePartition,
    AllReplicasOfOnePartition,
    MajorityOfVoters,
    AllNodes,
}

impl FaultTargets {
    /// Returns whether loads and queries must continue without these nodes.
    pub fn is_survivable(self) -> bool {
        !matches!(
            self,
            Self::MajorityOfOnePartition | Self::AllReplicasOfOnePartition | Self::MajorityOfVoters | Self::AllNodes
        )
    }

    /// Returns whether the choice is made by partition.
    pub fn depends_on_placement(self) -> bool {
        matches!(self, Self::OneReplicaOfEachPartition | Self::MajorityOfOnePartition | Self::AllReplicasOfOnePartition)
    }

    /// Draws the URLs of the targets among `nodes`. `partitions` lists the URLs of the replicas of each partition.
    pub fn choose_urls(
        self,
        mut nodes: Vec<NodeStatus>,
        mut partitions: Vec<Vec<String>>,
        random: &mut Random,
    ) -> Result<Vec<String>> {
        nodes.shuffle(random);
        partitions.shuffle(random);
        let select_urls = |is_selected: &dyn Fn(&NodeStatus) -> bool| -> Vec<String> {
            nodes.iter().filter(|node| is_selected(node)).map(|node| node.url.clone()).collect()
        };
        let (all_urls, voters) = (select_urls(&|_| true), select_urls(&|node| node.voter));
        // Sparing the voters keeps commits going while the partition is down, which is the harder case.
        let count_voters = |replicas: &&Vec<String>| replicas.iter().filter(|url| voters.contains(url)).count();
        let mut replicas = partitions.iter().min_by_key(count_voters).context("the cluster has no partitions")?.clone();
        replicas.shuffle(random);
        Ok(match self {
            Self::None => Vec::new(),
            Self::Leader => vec![select_urls(&|node| node.leader).pop().context("the cluster has no leader")?],
            Self::Voter => voters[..1].to_vec(),
            Self::AnyNode => all_urls[..1].to_vec(),
            Self::Zone => select_urls(&|node| node.zone == nodes[0].zone),
            Self::FirstZone => select_urls(&|node| nodes.iter().all(|other| node.zone <= other.zone)),
            Self::NamedZone(zone) => select_urls(&|node| node.zone == zone),
            Self::NodeOfLargestZone => {
                let zones = nodes.iter().map(|member| select_urls(&|node| node.zone == member.zone));
                zones.max_by_key(Vec::len).context("the cluster has no nodes")?[..1].to_vec()
            }
            Self::OneReplicaOfEachPartition => all_urls.into_iter().fold(Vec::new(), |mut targets, url| {
                let mut own_partitions = partitions.iter().filter(|replicas| replicas.contains(&url));
                if own_partitions.all(|replicas| !replicas.iter().any(|replica| targets.contains(replica))) {
                    targets.push(url);
                }
                targets
            }),
            Self::MajorityOfOnePartition => replicas[..=replicas.len() / 2].to_vec(),
            Self::AllReplicasOfOnePartition => replicas,
            Self::MajorityOfVoters => voters[..=voters.len() / 2].to_vec(),
            Self::AllNodes => all_urls,
        })
    }
}
