#!/bin/bash
# One run of each local benchmark in docs/benchmarks.md.
set -eu
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

run_module() {
  echo "# $*"
  .venv/bin/python -m "$@"
}

run_module benchmarks.serving --rate={5000,60000,100000,130000} --unrouted-rate 90000 --peer
run_module benchmarks.serving --nodes 1000000 --rate 100000
untuned=(--set ranking.tune=false --set ranking.item_queue_weight=0)
run_module benchmarks.serving "${untuned[@]}" --rate 160000
run_module benchmarks.serving "${untuned[@]}" --rate 160000 --shards 1 --processes 8
run_module benchmarks.serving "${untuned[@]}" --rate 160000 --shards 16
run_module benchmarks.read_routes --directory "$directory/routes"
run_module benchmarks.read_routes --directory "$directory/routes" --tls --nodes 2000000 --case "20 similar items"
run_module benchmarks.ingest --seconds 20
run_module journal.experiments.ingest_encoding
run_module benchmarks.trend_latency --nodes 100000
run_module benchmarks.build_stages --nodes 10000000
for partition_count in 256 4096; do
  run_module benchmarks.build_stages --nodes 4000000 --threads 1 --no-tune --partitions $partition_count
done
run_module benchmarks.history
run_module benchmarks.tuning
