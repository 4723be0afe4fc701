// Times counters beside a bigint column through gocql at QUORUM, and checks every total.
//
//	go run ./counter_benchmark -host 127.0.0.1 -keys 1 -concurrency 512
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gocql/gocql"
)

var (
	host        = flag.String("host", "127.0.0.1", "a node of a cluster with at least three")
	keyCount    = flag.Int("keys", 1, "the number of partitions, which are drawn uniformly")
	concurrency = flag.Int("concurrency", 512, "the requests in flight")
	duration    = flag.Duration("duration", 5*time.Second, "of each phase")
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Calls execute in a closed loop, and prints the rate and the latencies.
func runPhase(name string, execute func(key int) error) {
	latenciesByWorker := make([][]time.Duration, *concurrency)
	var workers sync.WaitGroup
	startTime := time.Now()
	for worker := range *concurrency {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for time.Since(startTime) < *duration {
				requestTime := time.Now()
				checkError(execute(rand.IntN(*keyCount)))
				latenciesByWorker[worker] = append(latenciesByWorker[worker], time.Since(requestTime))
			}
		}()
	}
	workers.Wait()
	elapsed := time.Since(startTime)
	latencies := slices.Concat(latenciesByWorker...)
	slices.Sort(latencies)
	fmt.Printf("%-15s %8d requests %8.0f/s p50=%v p99=%v\n", name, len(latencies),
		float64(len(latencies))/elapsed.Seconds(), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}

func main() {
	flag.Parse()
	cluster := gocql.NewCluster(*host)
	cluster.Consistency = gocql.Quorum
	cluster.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(gocql.RoundRobinHostPolicy())
	setupSession, err := gocql.NewCluster(*host).CreateSession()
	checkError(err)
	for _, statement := range []string{
		"DROP KEYSPACE IF EXISTS counter_benchmark",
		"CREATE KEYSPACE counter_benchmark WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
		"CREATE TABLE counter_benchmark.counters (k bigint PRIMARY KEY, v counter)",
		"CREATE TABLE counter_benchmark.numbers (k bigint PRIMARY KEY, v bigint)",
	} {
		checkError(setupSession.Query(statement).Exec())
	}
	setupSession.Close()
	cluster.Keyspace = "counter_benchmark"
	session, err := cluster.CreateSession()
	checkError(err)

	expectedTotals := make([]atomic.Int64, *keyCount)
	runPhase("increments", func(key int) error {
		expectedTotals[key].Add(1)
		return session.Query("UPDATE counters SET v = v + 1 WHERE k = ?", key).Exec()
	})
	runPhase("bigint writes", func(key int) error {
		return session.Query("UPDATE numbers SET v = 1 WHERE k = ?", key).Exec()
	})
	readValue := func(table string, key int) (value int64, err error) {
		if err = session.Query("SELECT v FROM "+table+" WHERE k = ?", key).Scan(&value); err == gocql.ErrNotFound {
			err = nil
		}
		return value, err
	}
	runPhase("counter reads", func(key int) error {
		total, err := readValue("counters", key)
		if expected := expectedTotals[key].Load(); err == nil && total != expected {
			return fmt.Errorf("key %d has total=%d, expected %d", key, total, expected)
		}
		return err
	})
	runPhase("bigint reads", func(key int) error {
		_, err := readValue("numbers", key)
		return err
	})
}
