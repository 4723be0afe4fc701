// Uneven reads, scans, writes and deletes through every node.
package main

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	connectionsPerHost   = 4
	workersPerConnection = 32
	hotKey               = wideKeyCount
	maxTTLSeconds        = 8
	defaultPageSize      = 5000
	keysPerScan          = 30
	// Older writes also arrive later, since timestamps lag real time by up to this.
	maxTimestampLagMs = 20
	// Within each millisecond, the timestamps from this on are for batches on several partitions.
	firstBatchMicrosecond = 800
)

type Workload struct {
	keyCount        int64
	listKeysByToken func() []int64
	history         *HistoryWriter
	writeCount      atomic.Int64
	recentKeys      [1 << 20]atomic.Int64 // Indexed by the write count.
	// Make the timestamps of a key unique.
	timestampCounters [1 << 12]atomic.Int64
	batchCount        atomic.Int64
}

// computeToken is Cassandra's variant of Murmur3, which sign-extends the bytes of the tail.
func computeToken(key int64) int64 {
	mixBits := func(value uint64) uint64 {
		value = (value ^ value>>33) * 0xff51afd7ed558ccd
		value = (value ^ value>>33) * 0xc4ceb9fe1a85ec53
		return value ^ value>>33
	}
	var block uint64
	for index, part := range (Encoder{}).addLong(key) {
		block ^= uint64(int8(part)) << (8 * index)
	}
	first := (bits.RotateLeft64(block*0x87c37b91114253d5, 31)*0x4cf5ad432745937f ^ 8) + 8
	return int64(mixBits(first) + mixBits(first+8))
}

func newWorkload(keyCount int64, history *HistoryWriter) *Workload {
	workload := &Workload{keyCount: keyCount, history: history}
	workload.listKeysByToken = sync.OnceValue(func() (keys []int64) {
		for key := range keyCount {
			keys = append(keys, key)
		}
		slices.SortFunc(keys, func(first, second int64) int {
			return cmp.Compare(computeToken(first), computeToken(second))
		})
		return keys
	})
	return workload
}

func drawBool(probability float64) bool { return rand.Float64() < probability }

// drawSkewed returns a value below `limit`, with a probability proportional to 1/(value+1).
func drawSkewed(limit int64) int64 { return int64(math.Pow(float64(limit), rand.Float64())) - 1 }

// isHotPhase holds for 4 s in every 30, in which the rate doubles and most requests are for one key.
func isHotPhase() bool { return time.Now().Unix()%30 < 4 }

func (workload *Workload) drawKey(isWrite bool) int64 {
	switch choice := rand.Float64(); {
	case isHotPhase() && !isWrite && choice < 0.9:
		return hotKey
	case choice < 0.01:
		return rand.Int64N(wideKeyCount)
	case choice < 0.06:
		// A new key, which is in use for 2 ms. No later write hides the loss of its rows.
		return getTime() / 2000
	case choice < 0.5 && !isWrite:
		count := workload.writeCount.Load()
		size := int64(len(workload.recentKeys))
		return workload.recentKeys[(count-drawSkewed(min(count+1, size)))%size].Load()
	case choice < 0.75:
		return wideKeyCount + rand.Int64N(workload.keyCount-wideKeyCount)
	}
	return wideKeyCount + drawSkewed(workload.keyCount-wideKeyCount)
}

func (workload *Workload) drawTimestamp(key int64) int64 {
	counter := workload.timestampCounters[key%int64(len(workload.timestampCounters))].Add(1)
	return (getTime()/1000-1-rand.Int64N(maxTimestampLagMs))*1000 + counter%firstBatchMicrosecond
}

func (workload *Workload) drawBatchTimestamp() int64 {
	return (getTime()/1000-1)*1000 + firstBatchMicrosecond + workload.batchCount.Add(1)%(1000-firstBatchMicrosecond)
}

func drawRows(operation *Operation) {
	rowCount := getRowCount(operation.Key)
	first := rand.Int32N(rowCount)
	last := first
	switch choice := rand.Float64(); {
	case operation.Kind == kindPut && choice < 0.8:
	case choice < 0.15:
	case choice < 0.3:
		first, last = first&^(versionCount-1), first|(versionCount-1)
	case operation.Kind == kindRead && choice < 0.85 && (rowCount == narrowRowCount || drawBool(0.3)),
		operation.Kind == kindDelete && choice < 0.4 && rowCount == narrowRowCount:
		first, last = 0, rowCount-1
	default:
		last = min(first+rand.Int32N(12), rowCount-1)
	}
	if operation.isWrite() && rowCount == narrowRowCount && last >= firstAtomicRow {
		first, last = min(first, firstAtomicRow), narrowRowCount-1
	}
	operation.FirstRow, operation.LastRow = first, last
}

func (workload *Workload) drawOperation() *Operation {
	operation := &Operation{Kind: kindRead, Level: levelQuorum, PageSize: defaultPageSize}
	if choice := rand.Float64(); choice < 0.33 {
		operation.Kind = kindPut
	} else if choice < 0.38 {
		operation.Kind = kindDelete
	}
	if choice := rand.Float64(); choice < 0.1 {
		operation.Level = levelOne
	} else if choice < 0.11 {
		operation.Level = levelAll
	}
	operation.Key = workload.drawKey(operation.isWrite())
	drawRows(operation)
	if operation.isWrite() {
		operation.Timestamp = workload.drawTimestamp(operation.Key)
		if operation.Kind == kindPut && drawBool(0.1) {
			operation.TTLSeconds = 1 + rand.Int32N(maxTTLSeconds)
		}
		return operation
	}
	operation.IsGrouped = drawBool(0.4)
	operation.IsReversed = !operation.IsGrouped && drawBool(0.15)
	if drawBool(0.2) {
		operation.Limit = 1 + rand.Int32N(10)
	}
	if drawBool(0.03) {
		operation.PageSize = getRowCount(operation.Key)/8 + 1
	}
	return operation
}

// scanTokenSpan records a scan as one read of each key that it returned or must have covered.
func (workload *Workload) scanTokenSpan(client *NodeClient) {
	keys := workload.listKeysByToken()[rand.Int64N(workload.keyCount-keysPerScan):][:keysPerScan]
	rowsByKey := map[int64][]Row{}
	for _, key := range keys {
		rowsByKey[key] = nil
	}
	// The page size is below narrowRowCount, which tells the checker that a page may split a batch.
	scan := Operation{Kind: kindRead, Level: levelQuorum, PageSize: narrowRowCount - 1}
	bounds := []any{computeToken(keys[0]), computeToken(keys[keysPerScan-1])}
	if client.recordRequest(&scan, func(connection *Connection) error {
		return readPages(connection, &scan, selectTokenSpan, bounds, func(key int64, row Row) {
			rowsByKey[key] = append(rowsByKey[key], row)
		})
	}) {
		for key, rows := range rowsByKey {
			scan.Key, scan.LastRow, scan.Rows = key, getRowCount(key)-1, rows
			workload.history.appendOperation(&scan)
		}
	}
}

// scanWithoutMatch records a filtered scan as a read of no rows of the hot key.
func (workload *Workload) scanWithoutMatch(client *NodeClient) {
	scan := Operation{Kind: kindRead, Level: levelQuorum, Key: hotKey, LastRow: -1, PageSize: defaultPageSize}
	if client.recordRequest(&scan, func(connection *Connection) error {
		return readPages(connection, &scan, selectNoRow, []any{int64(rand.Uint64())}, func(_ int64, row Row) {
			scan.Rows = append(scan.Rows, row)
		})
	}) {
		workload.history.appendOperation(&scan)
	}
}

// writePartitions records a batch on the distinct `keys` as one put of each.
func (workload *Workload) writePartitions(client *NodeClient, batchType byte, keys []int64) {
	batch := Operation{Kind: kindPut, Level: levelQuorum, Timestamp: workload.drawBatchTimestamp(), IsBatchPart: true}
	var puts []*Operation
	for _, key := range keys {
		put := batch
		put.Key = key
		drawRows(&put)
		puts = append(puts, &put)
	}
	if client.recordRequest(&batch, func(connection *Connection) error { return sendBatch(connection, batchType, puts...) }) {
		for _, put := range puts {
			batch.Key, batch.FirstRow, batch.LastRow = put.Key, put.FirstRow, put.LastRow
			workload.history.appendOperation(&batch)
		}
	}
}

// drawBatchKeys includes the hot key during its phase, so that the rate limit meets batches.
func (workload *Workload) drawBatchKeys() (keys []int64) {
	for keyCount := 2 + rand.IntN(5); len(keys) < keyCount; {
		if key := workload.drawKey(len(keys) > 0); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// runWorker starts its requests at multiples of `interval`, so that those of all workers form bursts.
func (workload *Workload) runWorker(runContext context.Context, client *NodeClient, interval time.Duration) {
	for runContext.Err() == nil {
		if client.getConnection() == nil {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		if drawBool(0.0005) {
			workload.scanTokenSpan(client)
			continue
		}
		if choice := rand.Float64(); choice < 0.00005 {
			workload.scanWithoutMatch(client)
		} else if choice < 0.01 {
			workload.writePartitions(client, []byte{loggedBatch, unloggedBatch}[rand.IntN(2)], workload.drawBatchKeys())
		} else if operation := workload.drawOperation(); client.executeOperation(operation) {
			workload.history.appendOperation(operation)
			if operation.isWrite() && operation.Outcome != outcomeRefused {
				workload.recentKeys[workload.writeCount.Add(1)%int64(len(workload.recentKeys))].Store(operation.Key)
			}
			if operation.Outcome != outcomeOK {
				time.Sleep(100 * time.Millisecond)
			}
		}
		period := interval
		if isHotPhase() {
			period /= 2
		}
		time.Sleep(period - time.Duration(time.Now().UnixNano())%period)
	}
}

// runTraffic sends up to `hostRate` operations per second to each host until `runContext` ends.
func (workload *Workload) runTraffic(runContext context.Context, hosts []string, hostRate int) {
	var workers sync.WaitGroup
	interval := connectionsPerHost * workersPerConnection * time.Second / time.Duration(hostRate)
	for _, host := range hosts {
		for range connectionsPerHost {
			client := &NodeClient{host: host}
			for range workersPerConnection {
				workers.Add(1)
				go func() {
					defer workers.Done()
					workload.runWorker(runContext, client, interval)
				}()
			}
		}
	}
	for runContext.Err() == nil {
		time.Sleep(2 * time.Second)
		workload.history.flushOperations()
	}
	workers.Wait()
}

// floodKeys queues enough writes on `host` to make it shed some.
func (workload *Workload) floodKeys(host string, keys []int64) {
	clients := make([]NodeClient, 32)
	for index := range clients {
		clients[index].host = host
		clients[index].getConnection()
	}
	startTime := time.Now().Add(time.Second)
	runInParallel(keys, len(keys), func(key int64) {
		time.Sleep(time.Until(startTime))
		operation := &Operation{Kind: kindPut, Level: levelQuorum, Key: key, Timestamp: workload.drawTimestamp(key)}
		if clients[key%int64(len(clients))].executeOperation(operation) {
			workload.history.appendOperation(operation)
		}
	})
}

// coverKeys repeats an operation on all rows of each of `keys` until it succeeds. It takes the kind,
// the level and, if that is set, the start time from `template`.
func (workload *Workload) coverKeys(host string, keys []int64, template Operation) {
	const maxAttemptCount = 100
	client := &NodeClient{host: host}
	runInParallel(keys, 128, func(key int64) {
		for attempt := 1; ; attempt++ {
			operation := &Operation{Kind: template.Kind, Level: template.Level, Key: key, LastRow: getRowCount(key) - 1,
				PageSize: defaultPageSize, Timestamp: workload.drawTimestamp(key)}
			if client.executeOperation(operation) {
				operation.Start = cmp.Or(template.Start, operation.Start)
				workload.history.appendOperation(operation)
			}
			if operation.Outcome == outcomeOK {
				return
			}
			if attempt == maxAttemptCount {
				workload.history.flushOperations()
				exitWithMessage("%d attempts failed: %+v", attempt, operation)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}
