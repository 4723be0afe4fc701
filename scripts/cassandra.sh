#!/usr/bin/env bash
# Runs a local Apache Cassandra cluster for tests and benchmarks, or builds the SSTable reader.
# usage: scripts/cassandra.sh build-reader --directory DIR
#   Writes the reader of `widecore migrate import` and its libraries to DIR, which can be copied.
# usage: scripts/cassandra.sh nodetool ADDRESS ARGUMENT...
# usage: scripts/cassandra.sh start|stop --directory DIR [OPTION VALUE...]
#   --nodes N               default 1
#   --address-prefix P      node I listens on P followed by I, with CQL on 9042; default 127.0.1.
#   --cores-per-node C      default 2
#   --first-cpu F           pins node I to C CPUs from F + (I - 1) * C; default: not pinned
#   --heap SIZE             default 2G
#   --commitlog-sync MODE   batch (default), which syncs before acknowledging, or periodic
#   --sstable-formats LIST  for the nodes in turn: bti (default) or big; big alone is Cassandra 4's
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
JAVA_OPTIONS=("${OPENED_PACKAGES[@]/#/--add-opens=}")
JAVA_OPTIONS=("${JAVA_OPTIONS[@]/%/=ALL-UNNAMED}" -cp "$LIBRARY_DIRECTORY/*"
  "-Dlogback.configurationFile=$PWD/scripts/cassandra/logback.xml")
declare -A options=(
  [directory]='' [nodes]=1 [address-prefix]=127.0.1. [cores-per-node]=2 [first-cpu]='' [heap]=2G
  [commitlog-sync]=batch [sstable-formats]=bti
)

exit_with_error() {
  echo "error: $1" >&2
  exit 1
}

download_cassandra() (
  # Test processes run this concurrently.
  mkdir -p "$(dirname "$LIBRARY_DIRECTORY")"
  exec 9>"$LIBRARY_DIRECTORY.lock"
  flock 9
  install_packages maven openjdk-17-jdk-headless
  cmp -s scripts/cassandra/pom.xml "$LIBRARY_DIRECTORY/pom.xml" && return 0
  echo "Downloading Cassandra"
  rm -rf "$LIBRARY_DIRECTORY"
  mvn --quiet --batch-mode --file scripts/cassandra/pom.xml dependency:copy-dependencies \
    -DincludeScope=runtime "-DoutputDirectory=$LIBRARY_DIRECTORY"
  cp scripts/cassandra/pom.xml "$LIBRARY_DIRECTORY"
)

build_reader() {
  download_cassandra
  local class_directory library
  mkdir -p "$directory/lib" || exit_with_error "cannot create --directory $directory"
  cp "$LIBRARY_DIRECTORY"/*.jar "$directory/lib"
  class_directory=$(mktemp --directory "$LIBRARY_DIRECTORY/../classes.XXXXXX")
  javac --release 17 -proc:none -Xlint:all,-classfile,-path -Werror -cp "$LIBRARY_DIRECTORY/*" \
    -d "$class_directory" tools/sstable-reader/*.java
  cp tools/sstable-reader/logback.xml "$class_directory"
  {
    # A manifest line that starts with a space continues the previous one.
    printf 'Main-Class: Main\nAdd-Opens: \n'
    printf '  %s\n' "${OPENED_PACKAGES[@]}"
    printf 'Class-Path: \n'
    for library in "$LIBRARY_DIRECTORY"/*.jar; do echo "  lib/${library##*/}"; done
  } >"$class_directory.manifest"
  jar --create --file "$directory/sstable-reader.jar" --manifest "$class_directory.manifest" \
    -C "$class_directory" .
  rm -r "$class_directory" "$class_directory.manifest"
  echo "Built the SSTable reader in $directory"
}

# usage: print_configuration NODE_NUMBER
print_configuration() {
  local formats
  IFS=, read -ra formats <<<"${options[sstable-formats]}"
  local format=${formats[($1 - 1) % ${#formats[@]}]} compatibility_mode=NONE
  # Nodes in different modes exchange no schema changes.
  [[ ${options[sstable-formats]} == *bti* ]] || compatibility_mode=CASSANDRA_4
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
storage_compatibility_mode: $compatibility_mode
sstable: {selected_format: $format}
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
  "${launcher[@]}" java "${JAVA_OPTIONS[@]}" "-Xms${options[heap]}" \
    "-Xmx${options[heap]}" -XX:+UseG1GC "-XX:ActiveProcessorCount=$core_count" \
    "-javaagent:$(echo "$LIBRARY_DIRECTORY"/jamm-*.jar)" -Dcassandra-foreground=yes \
    "-Dcassandra.config=file://$node_directory/cassandra.yaml" \
    "-Dcassandra.storagedir=$node_directory" "-Dcassandra.triggers_dir=$node_directory/triggers" \
    -Dcassandra.skip_wait_for_gossip_to_settle=0 -Dcassandra.test.flush_local_schema_changes=false \
    -Dcom.sun.management.jmxremote.{port=7199,rmi.port=7199,ssl=false,authenticate=false} \
    -D{com.sun.management.jmxremote.host,java.rmi.server.hostname}="${options[address-prefix]}$1" \
    org.apache.cassandra.service.CassandraDaemon >"$node_directory/cassandra.log" 2>&1 </dev/null &
  echo $! >"$node_directory/pid"
}

# Waits until the node has logged PATTERN. usage: wait_for_log NODE_NUMBER PATTERN
wait_for_log() {
  local log=$directory/node$1/cassandra.log deadline=$((SECONDS + STARTUP_TIMEOUT_S))
  until sleep 0.5 && grep -q "$2" "$log"; do
    is_running "$directory/node$1" || exit_with_error "node $1 has exited; see $log"
    ((SECONDS < deadline)) || exit_with_error "node $1 did not start in time; see $log"
  done
}

# usage: wait_for_node NODE_NUMBER
wait_for_node() {
  local peer
  wait_for_log "$1" "Starting listening for CQL clients"
  for peer in $(seq $(($1 - 1))); do
    wait_for_log "$peer" "/${options[address-prefix]}$1:7000 is now UP"
    wait_for_log "$1" "/${options[address-prefix]}$peer:7000 is now UP"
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
[[ $command =~ ^(start|stop|nodetool|build-reader)$ ]] ||
  exit_with_error "expected the command start, stop, nodetool or build-reader"
shift
if [[ $command == nodetool ]]; then
  [[ ${1:-} =~ ^127\.[0-9.]+$ ]] || exit_with_error "nodetool needs the loopback address of a node"
  exec java "${JAVA_OPTIONS[@]}" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC \
    org.apache.cassandra.tools.NodeTool --host "$@"
fi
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
[[ ${options[sstable-formats]} =~ ^(bti|big)(,(bti|big))*$ ]] ||
  exit_with_error "--sstable-formats must be bti or big, or a list of them with commas"
directory=$(cd "$invocation_directory" && realpath --canonicalize-missing "${options[directory]}")

if [[ $command == stop ]]; then
  stop_nodes
elif [[ $command == build-reader ]]; then
  build_reader
else
  download_cassandra
  for number in $(seq "${options[nodes]}"); do
    start_node "$number"
    wait_for_node "$number"
  done
fi
