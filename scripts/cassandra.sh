#!/usr/bin/env bash
# Runs a local Apache Cassandra cluster, for the differential test and for comparing benchmarks.
# usage: scripts/cassandra.sh start|stop --directory DIR [OPTION VALUE...]
#   --nodes N               default 1
#   --address-prefix P      node I listens on P followed by I, with CQL on 9042; default 127.0.1.
#   --cores-per-node C      default 2
#   --first-cpu F           pins node I to C CPUs from F + (I - 1) * C; default: not pinned
#   --heap SIZE             default 2G
#   --commitlog-sync MODE   batch (default), which syncs before acknowledging, or periodic
# `start` downloads Cassandra from Maven Central once, reuses the data in DIR, and returns when all
# nodes serve CQL. The nodes need no password, so P must be a loopback prefix.
invocation_directory=$PWD
source "$(dirname "$0")/common.sh"

LIBRARY_DIRECTORY=$PWD/build/cassandra/lib
STARTUP_TIMEOUT_S=300
# The packages of the JDK whose internals Cassandra uses.
OPENED_PACKAGES=(
  java.base/{java.io,java.lang,java.lang.module,java.lang.ref,java.lang.reflect,java.math,java.net}
  java.base/{java.nio,java.util,java.util.concurrent,java.util.concurrent.atomic,sun.nio.ch}
  java.base/jdk.internal.{loader,math,misc,module,ref,reflect,util.jar}
  java.management.rmi/com.sun.jmx.remote.internal.rmi java.rmi/sun.rmi.{registry,server}
  java.sql/java.sql jdk.management/com.sun.management.internal jdk.unsupported/sun.misc
)
declare -A options=(
  [directory]='' [nodes]=1 [address-prefix]=127.0.1. [cores-per-node]=2 [first-cpu]='' [heap]=2G
  [commitlog-sync]=batch
)

exit_with_error() {
  echo "error: $1" >&2
  exit 1
}

download_cassandra() {
  install_packages maven openjdk-17-jre-headless
  cmp -s scripts/cassandra/pom.xml "$LIBRARY_DIRECTORY/pom.xml" && return 0
  echo "Downloading Cassandra"
  rm -rf "$LIBRARY_DIRECTORY"
  mvn --quiet --batch-mode --file scripts/cassandra/pom.xml dependency:copy-dependencies \
    -DincludeScope=runtime "-DoutputDirectory=$LIBRARY_DIRECTORY"
  cp scripts/cassandra/pom.xml "$LIBRARY_DIRECTORY"
}

# usage: print_configuration NODE_NUMBER
print_configuration() {
  cat <<END
cluster_name: reference
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: SimpleSnitch
num_tokens: 1
initial_token: $((((2 * $1 - 1 - options[nodes]) * ((1 << 62) / options[nodes])) * 2))
auto_bootstrap: false
auto_snapshot: false
batch_size_fail_threshold: 16MiB
listen_address: ${options[address-prefix]}$1
rpc_address: ${options[address-prefix]}$1
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters: [{seeds: "${options[address-prefix]}1"}]
crypto_provider: [{class_name: org.apache.cassandra.security.JREProvider}]
storage_compatibility_mode: NONE
sstable: {selected_format: bti}
memtable: {configurations: {default: {class_name: TrieMemtable}}}
memtable_allocation_type: offheap_objects
commitlog_total_space: 1GiB
commitlog_sync: ${options[commitlog-sync]}
END
  [[ ${options[commitlog-sync]} != periodic ]] || echo "commitlog_sync_period: 10s"
}

# Succeeds if the process in NODE_DIRECTORY/pid is that node's. usage: is_running NODE_DIRECTORY
is_running() {
  [[ -f $1/pid ]] && grep -qsF "$1/cassandra.yaml" "/proc/$(<"$1/pid")/cmdline"
}

# usage: start_node NODE_NUMBER
start_node() {
  local node_directory=$directory/node$1 core_count=${options[cores-per-node]} launcher=(setsid)
  is_running "$node_directory" && return 0
  mkdir -p "$node_directory/triggers"
  print_configuration "$1" >"$node_directory/cassandra.yaml"
  if [[ -n ${options[first-cpu]} ]]; then
    local first_cpu=$((options[first-cpu] + ($1 - 1) * core_count))
    launcher+=(taskset --cpu-list "$first_cpu-$((first_cpu + core_count - 1))")
  fi
  local java_options=("${OPENED_PACKAGES[@]/#/--add-opens=}")
  "${launcher[@]}" java "${java_options[@]/%/=ALL-UNNAMED}" "-Xms${options[heap]}" \
    "-Xmx${options[heap]}" -XX:+UseG1GC "-XX:ActiveProcessorCount=$core_count" \
    "-javaagent:$(echo "$LIBRARY_DIRECTORY"/jamm-*.jar)" -Dcassandra-foreground=yes \
    "-Dcassandra.config=file://$node_directory/cassandra.yaml" \
    "-Dcassandra.storagedir=$node_directory" "-Dcassandra.triggers_dir=$node_directory/triggers" \
    -Dcassandra.skip_wait_for_gossip_to_settle=0 -Dcassandra.test.flush_local_schema_changes=false \
    "-Dlogback.configurationFile=$PWD/scripts/cassandra/logback.xml" -cp "$LIBRARY_DIRECTORY/*" \
    org.apache.cassandra.service.CassandraDaemon >"$node_directory/cassandra.log" 2>&1 </dev/null &
  echo $! >"$node_directory/pid"
}

# usage: wait_for_node NODE_NUMBER
wait_for_node() {
  local log=$directory/node$1/cassandra.log deadline=$((SECONDS + STARTUP_TIMEOUT_S))
  until sleep 0.5 && grep -q "Starting listening for CQL clients" "$log"; do
    is_running "$directory/node$1" || exit_with_error "node $1 has exited; see $log"
    ((SECONDS < deadline)) || exit_with_error "node $1 did not start in time; see $log"
  done
  echo "Cassandra node $1 serves CQL on ${options[address-prefix]}$1"
}

stop_nodes() {
  local node_directory
  for node_directory in "$directory"/node*; do
    is_running "$node_directory" || continue
    kill "$(<"$node_directory/pid")"
    while is_running "$node_directory"; do sleep 0.2; done
  done
}

command=${1:-}
[[ $command == start || $command == stop ]] || exit_with_error "expected the command start or stop"
shift
while (($# > 0)); do
  [[ $# -ge 2 && $1 == --?* && -v options[${1#--}] ]] || exit_with_error "invalid option $1"
  options[${1#--}]=$2
  shift 2
done
[[ -n ${options[directory]} ]] || exit_with_error "--directory is required"
[[ ${options[address-prefix]} == 127.* ]] || exit_with_error "--address-prefix must start with 127."
[[ ${options[nodes]} =~ ^[1-9]$ && ${options[cores-per-node]} =~ ^[1-9][0-9]*$ &&
  ${options[first-cpu]} =~ ^[0-9]*$ ]] ||
  exit_with_error "--nodes (1 to 9), --cores-per-node and --first-cpu must be numbers"
directory=$(cd "$invocation_directory" && realpath --canonicalize-missing "${options[directory]}")

if [[ $command == stop ]]; then
  stop_nodes
else
  download_cassandra
  for number in $(seq "${options[nodes]}"); do
    start_node "$number"
    wait_for_node "$number"
  done
fi
