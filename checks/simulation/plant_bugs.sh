#!/usr/bin/env bash
# Plants one bug at a time in a temporary copy of the sources and requires the simulation's tests to fail on it.
# Usage: plant_bugs.sh [PATTERN], where PATTERN selects bugs by name. Each bug costs a build and a test run.
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
pattern=${1:-}
copy=$root/target/planted-bugs
missed_count=0

rm -rf "$copy"/{crates,checks}
mkdir -p "$copy"
cp -r "$root"/{Cargo.toml,Cargo.lock,crates,checks} "$copy"
cd "$copy"

# plant_bug NAME FILE CORRECT_CODE WRONG_CODE
plant_bug() {
  local name=$1 file=crates/$2 source report
  [[ $name == *$pattern* ]] || return 0
  source=$(<"$file")
  [[ $source == *"$3"* ]] || { echo "$name: $file no longer contains: $3" >&2; exit 2; }
  printf '%s\n' "${source/"$3"/"$4"}" >"$file"
  local test_command=(cargo test --quiet --package userseq-simulation --test simulation)
  "${test_command[@]}" --no-run 2>build.log || { cat build.log >&2; exit 2; }
  if report=$("${test_command[@]}" -- --skip under_random_faults 2>&1 && "${test_command[@]}" under_random_faults 2>&1); then
    echo "MISSED $name"
    missed_count=$((missed_count + 1))
  else
    echo "caught $name, by:"
    sed -n 's/^\(.*\) --- FAILED$/  \1/p' <<<"$report"
  fi
  cp "$root/$file" "$file"
}

plant_bug "skipped fsync of segments and staged slices" cluster/src/slices/stored.rs \
  'disk.write_atomic(&path, content)' \
  'disk.create_file(&path).and_then(|mut file| file.append(content))'
plant_bug "delta retired early" storage/src/store/merge.rs \
  'if keeps_history { Sequence::ZERO } else { self.find_last_change(&self.inputs) }' 'Sequence::ZERO'
plant_bug "range answered twice" cluster/src/query/scanner.rs \
  '.scan(&request, &inputs, &control)' \
  '.scan(&request, &[&inputs[..], &inputs[2.min(inputs.len())..]].concat(), &control)'
plant_bug "log truncated before the flush" cluster/src/replica/report.rs \
  'durable_sequence.max(store.durable_sequence())' 'durable_sequence.max(store.applied_sequence())'
plant_bug "idempotency key ignored" catalog/src/state/log.rs \
  '= first_sequence.or_else(' '= first_sequence.filter(|_| false).or_else('
plant_bug "watermark from the fastest clock" catalog/src/leader/epochs.rs \
  'clocks[(clocks.len() - 1) / 2]' 'clocks[clocks.len() - 1]'
plant_bug "restarted voter trusts its disk" catalog/src/raft/lifecycle.rs \
  'launch(context, role.id, Origin::EarlierBoot)' 'launch(context, role.id, Origin::ThisBoot)'
plant_bug "restart record accepts an old disk" catalog/src/raft/restart_record.rs \
  'position.last_log_id >= recorded.last_log_id' 'true'
plant_bug "restart record accepts any lineage" catalog/src/raft/recovery.rs \
  'status.lineages[&voter_id] == lineage' 'status.lineages[&voter_id] == lineage || true'
plant_bug "one copy acknowledged" catalog/src/state/members.rs '.take(2).count().max(1)' '.take(1).count().max(1)'
plant_bug "voters not announced" catalog/src/invitation.rs 'identity.adopt_voters(voters)' '()'
plant_bug "former voter starts after an override" catalog/src/raft/lifecycle.rs \
  ' && statuses.voters.nodes.contains_key(&id)' ''
plant_bug "running voters not fenced" catalog/src/raft/quorum_override.rs \
  'context.voter.get_log() else' 'context.voter.get_log().filter(|_| false) else'
plant_bug "superseded leader keeps leading" catalog/src/invitation.rs 'save_voters(context, &voters).await' '()'
plant_bug "learner hides the voter of its node" catalog/src/leader/voters.rs \
  'learners.into_iter().chain(voters)' 'voters.into_iter().chain(learners)'
plant_bug "voters move before the partitions" catalog/src/leader/voters.rs '&& state.are_voters_anchored()' '&& false'
plant_bug "merge forgets a concurrent load or deletion" storage/src/store/merge.rs \
  'output.hide_rows(sequence, masks)' '()'
plant_bug "every store reads the log for itself" cluster/src/log/reader.rs \
  '.find(|window| window.covers(step, range))' '.find(|_| false)'
plant_bug "a busy holder is taken for a silent one" cluster/src/log/hedging.rs \
  '() = wait_for_busy_node =>' '() = sleep(self.min_probe_interval) =>'

exit $((missed_count > 0))
