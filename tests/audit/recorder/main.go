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

func runInParallel(keys []int64, workerCount int, processKey func(int64)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range workerCount {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for count := startedCount.Add(1); count <= int64(len(keys)); count = startedCount.Add(1) {
				processKey(keys[count-1])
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

func checkHistory(directory string) {
	const maxExampleCount = 3
	history, isolations := loadHistory(directory), loadIsolations(directory)
	numberPattern := regexp.MustCompile(`\b[0-9][0-9.:/]*\b`)
	var mutex sync.Mutex
	var violations []Violation
	counts := map[string]int{}
	runInParallel(listSortedKeys(history), runtime.NumCPU(), func(key int64) {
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

func main() {
	directory := flag.String("history", ".", "the directory of the history")
	keyCount := flag.Int64("keys", 200_000, "the number of loaded keys, of 3.5 KB each")
	hostRate := flag.Int("rate", 8000, "operations per second and host")
	tableOptions := flag.String("table-options", "", "such as 'WITH gc_grace_seconds = 0'")
	printedKey := flag.Int64("key", 0, "the key to print")
	flag.Parse()
	step, hosts := flag.Arg(0), flag.Args()[min(1, flag.NArg()):]
	switch {
	case step == "check":
		checkHistory(*directory)
	case step == "print":
		for _, operation := range loadHistory(*directory)[*printedKey] {
			fmt.Println(formatOperation(operation))
		}
	case len(hosts) > 0:
		recordStep(step, hosts, newWorkload(*keyCount, createHistoryWriter(*directory)), *directory, *tableOptions, *hostRate)
	default:
		exitWithMessage(usage)
	}
}

func recordStep(step string, hosts []string, workload *Workload, directory, tableOptions string, hostRate int) {
	defer workload.history.flushOperations()
	readAllKeys := func(kind Kind, level uint16) {
		keys := listSortedKeys(loadHistory(directory))
		for _, host := range hosts {
			workload.coverKeys(host, keys, kind, level)
		}
	}
	switch step {
	case "load":
		createTable(hosts[0], tableOptions)
		workload.coverKeys(hosts[0], workload.keysByToken, kindPut, levelQuorum)
	case "run":
		runContext, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
		defer cancel()
		workload.runTraffic(runContext, hosts, hostRate)
	case "read-all":
		readAllKeys(kindRead, levelQuorum)
	case "read-replica":
		readAllKeys(kindReplicaRead, levelOne)
	default:
		exitWithMessage(usage)
	}
}
