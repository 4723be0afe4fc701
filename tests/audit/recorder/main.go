// Records a history of requests to a cluster, and checks it. All steps must run on one machine.
// If the cluster needs a login, set WIDECORE_PASSWORD_FILE to its superuser_password_file.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const usage = `usage: recorder [FLAGS] STEP [HOST...]
  load          create the table, and write every key
  run           send traffic until SIGTERM or SIGINT
  read-all      read every key at QUORUM through each host
  read-replica  read every key at ONE from each host, which must be an isolated replica of all keys
  read-backup   read every key from a restored backup, which must have all writes before -backup-time
  write-cold    write the cold keys, which the traffic never uses, at -level through each host
  flood-cold    send one write for each cold key, all at once and without retries
  read-cold     read the cold keys at -level through each host
  read-cold-replica  read the cold keys at ONE from each host, which must be an isolated replica of them
  check         check the history, and exit with status 1 after a violation
  print         print the operations of -key`

func exitWithMessage(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, format+"\n", arguments...)
	os.Exit(1)
}

func exitOnError(err error) {
	if err != nil {
		exitWithMessage("%v", err)
	}
}

func runInParallel[Item any](items []Item, workerCount int, processItem func(Item)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range workerCount {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for count := startedCount.Add(1); count <= int64(len(items)); count = startedCount.Add(1) {
				processItem(items[count-1])
			}
		}()
	}
	workers.Wait()
}

func listSortedKeys[Key cmp.Ordered, Value any](entries map[Key]Value) (keys []Key) {
	for key := range entries {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}

// loadIsolations reads the lines "HOST START END" of the optional file `isolations`.
func loadIsolations(directory string) (isolations []Isolation) {
	text, _ := os.ReadFile(filepath.Join(directory, "isolations"))
	for _, line := range strings.Split(string(text), "\n") {
		if line != "" {
			var isolation Isolation
			_, err := fmt.Sscan(line, &isolation.Host, &isolation.Start, &isolation.End)
			exitOnError(err)
			isolations = append(isolations, isolation)
		}
	}
	return isolations
}

func formatOperation(operation *Operation) string {
	return fmt.Sprintf("%s %+v", time.UnixMicro(operation.Start).Format("15:04:05.000000"), *operation)
}

func checkHistory(directory string, upgradeTime int64) {
	const maxExampleCount = 3
	history, isolations := loadHistory(directory), loadIsolations(directory)
	numberPattern := regexp.MustCompile(`\b([0-9][0-9.:/]*|[0-9a-f]{32})\b`)
	var mutex sync.Mutex
	var violations []Violation
	counts := map[string]int{}
	runInParallel(listSortedKeys(history), runtime.NumCPU(), func(key int64) {
		for _, operation := range history[key] {
			if operation.Start < upgradeTime {
				operation.relaxForOldNodes()
			}
		}
		found := findViolations(history[key], isolations)
		var labels []string
		for _, operation := range history[key] {
			labels = append(labels, string(operation.Kind)+" "+string(operation.Outcome))
			if operation.Error != "" {
				labels = append(labels, fmt.Sprintf("error %.70s", numberPattern.ReplaceAllString(operation.Error, "N")))
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		violations = append(violations, found...)
		counts["total operations"] += len(history[key])
		for _, label := range labels {
			counts[label]++
		}
	})
	counts["total operations on the hot key"] = len(history[hotKey])
	slices.SortFunc(violations, func(first, second Violation) int { return cmp.Compare(first.Operation.Start, second.Operation.Start) })
	lastViolationTimes := map[string]string{}
	for _, violation := range violations {
		lastViolationTimes[violation.Operation.Host] = time.UnixMicro(violation.Operation.End).Format(time.TimeOnly)
		label := "violated: " + string(violation.Promise)
		if counts[label]++; counts[label] <= maxExampleCount {
			fmt.Printf("%s: %.300s: %.1000s\n", label, violation.Detail, formatOperation(violation.Operation))
		}
	}
	for _, label := range listSortedKeys(counts) {
		fmt.Printf("%9d %s\n", counts[label], label)
	}
	if len(violations) > 0 || len(history) == 0 {
		exitWithMessage("%d violations in %d keys; the last of each host: %v", len(violations), len(history), lastViolationTimes)
	}
	fmt.Println("0 violations")
}

// Options holds the command-line flags.
type Options struct {
	directory, tableOptions                          string
	keyCount, firstColdKey, coldKeyCount, backupTime int64
	hostRate, level                                  int
}

func main() {
	var options Options
	flag.StringVar(&options.directory, "history", ".", "the directory of the history")
	flag.Int64Var(&options.keyCount, "keys", 200_000, "the number of loaded keys, of 3.5 KB each")
	flag.IntVar(&options.hostRate, "rate", 8000, "operations per second and host")
	flag.StringVar(&options.tableOptions, "table-options", "", "such as 'WITH gc_grace_seconds = 0'")
	flag.Int64Var(&options.firstColdKey, "first-cold-key", 1<<32, "must not be in use")
	flag.Int64Var(&options.coldKeyCount, "cold-keys", 1000, "the number of cold keys")
	flag.IntVar(&options.level, "level", levelQuorum, "the protocol code of a consistency level")
	flag.Int64Var(&options.backupTime, "backup-time", 0, "the start of the first snapshot, in Unix microseconds")
	flag.BoolVar(&usesLocalLevels, "local-levels", false, "send LOCAL_ONE and LOCAL_QUORUM; all traffic must go to one datacenter")
	flag.Int64Var(&expiryToleranceUs, "expiry-tolerance-us", expiryToleranceUs, "must exceed 1 s plus the difference between any two clocks")
	upgradeTime := flag.Int64("upgrade-time", 0, "until when a node of commit 83755f4 or earlier ran, in Unix microseconds")
	printedKey := flag.Int64("key", 0, "the key to print")
	flag.Parse()
	step, hosts := flag.Arg(0), flag.Args()[min(1, flag.NArg()):]
	switch {
	case step == "check":
		checkHistory(options.directory, *upgradeTime)
	case step == "print":
		for _, operation := range loadHistory(options.directory)[*printedKey] {
			fmt.Println(formatOperation(operation))
		}
	case len(hosts) > 0:
		recordStep(step, hosts, options)
	default:
		exitWithMessage(usage)
	}
}

func recordStep(step string, hosts []string, options Options) {
	workload := newWorkload(options.keyCount, createHistoryWriter(options.directory))
	defer workload.history.flushOperations()
	listUsedKeys := func() []int64 { return listSortedKeys(loadHistory(options.directory)) }
	var coldKeys []int64
	for index := range options.coldKeyCount {
		coldKeys = append(coldKeys, options.firstColdKey+index)
	}
	coverKeys := func(keys []int64, template Operation) {
		runInParallel(hosts, len(hosts), func(host string) { workload.coverKeys(host, keys, template) })
	}
	switch step {
	case "load":
		createTable(hosts[0], options.tableOptions)
		coverKeys(workload.listKeysByToken(), Operation{Kind: kindPut, Level: levelQuorum})
	case "run":
		runContext, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
		defer cancel()
		workload.runTraffic(runContext, hosts, options.hostRate)
	case "read-all":
		coverKeys(listUsedKeys(), Operation{Kind: kindRead, Level: levelQuorum})
	case "read-replica":
		coverKeys(listUsedKeys(), Operation{Kind: kindReplicaRead, Level: levelOne})
	case "read-backup":
		coverKeys(listUsedKeys(), Operation{Kind: kindRead, Level: levelQuorum, Start: options.backupTime})
	case "write-cold":
		coverKeys(coldKeys, Operation{Kind: kindPut, Level: uint16(options.level)})
	case "flood-cold":
		workload.floodKeys(hosts[0], coldKeys)
	case "read-cold":
		coverKeys(coldKeys, Operation{Kind: kindRead, Level: uint16(options.level)})
	case "read-cold-replica":
		coverKeys(coldKeys, Operation{Kind: kindReplicaRead, Level: levelOne})
	default:
		exitWithMessage(usage)
	}
}
