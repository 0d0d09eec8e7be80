#!/usr/bin/env bash
# Runs the conformance tests natively and on emulated x86-64 processors with AVX2, SSE4.2 and only SSE2, and requires
# the same bits from all of them. Needs `qemu-x86_64` 7.2 or later. Arguments select tests, as for `cargo test`.
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT
export USERSEQ_SEED_COUNT=${USERSEQ_SEED_COUNT:-3}

run_tests() {
  local processor=$1 runner=$2
  shift 2
  echo "processor: $processor"
  USERSEQ_ANSWER_LOG="$output_directory/$processor" CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER=$runner \
    cargo test --quiet --locked -p userseq-engine --test conformance -- "${@:-match_the_reference}"
  sort -o "$output_directory/$processor"{,}
  diff "$output_directory/native" "$output_directory/$processor"
}

run_tests native env "$@"
for processor in max Nehalem qemu64; do
  run_tests "$processor" "qemu-x86_64 -cpu $processor" "$@"
done
echo "$(wc -l <"$output_directory/native") answers have the same bits on every processor"
