# The steps of a run on separate machines, as shell functions. Source this file on each machine, and call them in order.
#
# STORAGE_HOSTS, SERVER_HOSTS, CLIENT_HOSTS, WORKER_HOSTS   Host names, separated by spaces. Clients also run S3.
# HOST               This machine's name among them.
# NODES, USER_SHARE  The size of the generated log.
# CONFIG_DIRECTORY   The output of `create_cluster`, copied to every machine.
# STATE_DIRECTORY, OUTPUT_DIRECTORY   For this machine's data, and for its logs and measurements.
# PATH must have coengage, its Python, etcd and minio. The working directory is the repository's root.

find_part() {  # Prints "I N" if this machine is host I of the N arguments.
  local index=0 host
  for host in "$@"; do
    index=$((index + 1))
    [ "$host" = "$HOST" ] && echo "$index $#" && return
  done
  return 1
}

SERVER_URLS=$(printf 'http://%s:8400 ' $SERVER_HOSTS)
S3_HOSTS=($CLIENT_HOSTS)
read -r machine_number _ < <(find_part $CLIENT_HOSTS $WORKER_HOSTS $STORAGE_HOSTS $SERVER_HOSTS)
export AWS_ENDPOINT_URL=http://${S3_HOSTS[$(((machine_number - 1) % ${#S3_HOSTS[@]}))]}:9000
export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export COENGAGE_URL=$(echo $SERVER_URLS | tr ' ' ,)
export COENGAGE_API_KEY=$(grep -sA1 '^admin' "$CONFIG_DIRECTORY/cluster.toml" | grep -o '[0-9a-f]\{32,\}')
POPULATION="--nodes $NODES --user-share $USER_SHARE"

run_in_background() {  # NAME COMMAND...
  setsid "${@:2}" >> "$OUTPUT_DIRECTORY/$1.log" 2>&1 < /dev/null &
  echo $! > "$STATE_DIRECTORY/$1.pid"
}

assign_zones() {  # Prints the arguments as HOSTS of `coengage init`, in three zones by turns.
  local index=0 host
  for host in "$@"; do
    echo "$host@zone-$((index++ % 3))"
  done | paste -sd,
}

create_cluster() {  # SETTINGS_FILE. Run it once, on any machine.
  coengage init --output-directory "$CONFIG_DIRECTORY" --config "$1" --data-directory "$STATE_DIRECTORY" --no-public-tls \
    --storage "$(assign_zones $STORAGE_HOSTS)" --controllers "$(assign_zones ${STORAGE_HOSTS%% *})" \
    --servers "$(assign_zones $SERVER_HOSTS)" --workers "$(assign_zones $WORKER_HOSTS)" > /dev/null
}

start_sampler() {
  mkdir -p "$STATE_DIRECTORY"
  run_in_background sampler sh -c "exec python -m benchmarks.machines.sample_machine >> $STATE_DIRECTORY/samples.jsonl"
}

start_s3() {  # One pool without parity, over the clients' disks.
  MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
    MINIO_CI_CD=1 MINIO_STORAGE_CLASS_STANDARD=EC:0 \
    run_in_background s3 minio server --quiet --address "$HOST:9000" $(printf "http://%s:9000$STATE_DIRECTORY/s3 " $CLIENT_HOSTS)
}

create_bucket() {
  python -c "from pyarrow import fs
fs.S3FileSystem(endpoint_override='$AWS_ENDPOINT_URL', region='$AWS_REGION', allow_bucket_creation=True).create_dir('bucket')"
}

start_nodes() {  # The controller's debug log has every build task.
  local path name role
  for path in "$CONFIG_DIRECTORY/hosts/$HOST"/*.toml; do
    [ -f "$path" ] || continue
    name=$(basename "$path" .toml) role=${name%-*}
    COENGAGE_LOG_LEVEL=$([ "$role" = controller ] && echo debug || echo info) \
      run_in_background "$role" coengage node "$role" --config "$path"
  done
}

start_watcher() {  # On the controller's machine.
  run_in_background watcher python -m benchmarks.machines.watch_cluster "$CONFIG_DIRECTORY/hosts/$HOST/controller-0.toml"
}

compile_build_kernels() {  # On the workers, so that the first build's times don't include the compiler.
  coengage generate --nodes 20000 --output-directory "$STATE_DIRECTORY/small" > /dev/null
  python -c "import coengage; coengage.Recommender.fit('$STATE_DIRECTORY/small')"
}

generate_log() {  # HOST..., on those machines.
  coengage generate $POPULATION --part $(find_part "$@") --output-directory s3://bucket/events
}

import_items() {  # On the clients.
  python -m benchmarks.remote_load generate-items $POPULATION --part $(find_part $CLIENT_HOSTS) --output "$STATE_DIRECTORY/items.parquet"
  coengage import-items "$STATE_DIRECTORY/items.parquet"
}

send_events() {  # LABEL START_TIME SECONDS RATE, on the clients. One process sends about 100,000 events/s.
  local index count process
  read -r index count < <(find_part $CLIENT_HOSTS)
  for process in 0 1 2; do
    run_in_background "$1-events-$process" python -m benchmarks.remote_load send-events $SERVER_URLS $POPULATION \
      --part $((3 * index - process)) $((3 * count)) --start-time "$2" --seconds "$3" --rate "$4" \
      --output "$OUTPUT_DIRECTORY/$1-events-$process.json.gz"
  done
}

send_requests() {  # LABEL START_TIME SECONDS RATE STYLE [OPTION...], on the clients.
  run_in_background "$1-$5" python -m benchmarks.remote_load send-requests $SERVER_URLS $POPULATION \
    --part $(find_part $CLIENT_HOSTS) --start-time "$2" --seconds "$3" --rate "$4" --style "${@:5}" \
    --output "$OUTPUT_DIRECTORY/$1-$5.json.gz"
}

check_rankings() {  # LABEL SECONDS RUN_INDEX, on a machine whose disk holds one shard's files.
  run_in_background "$1-reference" python -m benchmarks.remote_reference_check $SERVER_URLS $POPULATION \
    --config "$CONFIG_DIRECTORY/hosts/${STORAGE_HOSTS%% *}/controller-0.toml" --directory "$STATE_DIRECTORY/reference" \
    --seconds "$2" --run-index "$3" --output "$OUTPUT_DIRECTORY/$1-reference.json.gz"
}

save_samples() {
  xz -2 < "$STATE_DIRECTORY/samples.jsonl" > "$OUTPUT_DIRECTORY/samples.jsonl.xz"
}
