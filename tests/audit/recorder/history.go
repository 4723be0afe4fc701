// The record of every request and reply. Times are microseconds of one machine's wall clock.
package main

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// A partition's rows are numbered feature*versionCount+version. In a narrow partition, the rows
// from firstAtomicRow on are only written and deleted together.
const (
	versionCount   = 4
	narrowRowCount = 16
	firstAtomicRow = 12
	wideKeyCount   = 8
	wideRowCount   = 2048
)

func getRowCount(key int64) int32 {
	if key < wideKeyCount {
		return wideRowCount
	}
	return narrowRowCount
}

type Kind string

const (
	kindPut    Kind = "put"
	kindDelete Kind = "delete"
	kindRead   Kind = "read"
	// A read at ONE from an isolated replica, after catch-up has ended and all TTLs have expired.
	kindReplicaRead Kind = "replica_read"
)

type Outcome string

const (
	outcomeOK         Outcome = "ok"
	outcomeRefused    Outcome = "refused"    // Nothing was applied.
	outcomeUnknown    Outcome = "unknown"    // A write may be applied at any later time.
	outcomeDeferred   Outcome = "deferred"   // A timeout of type BATCH: the write will be completed.
	outcomeUnexpected Outcome = "unexpected" // No fault may cause this error.
)

// The consistency levels, by their protocol codes.
const (
	levelOne    = 1
	levelQuorum = 4
	levelAll    = 5
)

type Row struct {
	Index         int32
	Timestamp     int64
	HasWrongValue bool
}

type Operation struct {
	Kind       Kind
	Host       string
	Level      uint16
	Key        int64
	FirstRow   int32
	LastRow    int32 // Inclusive.
	Timestamp  int64
	TTLSeconds int32
	Limit      int32 // 0: none.
	PageSize   int32
	IsReversed bool
	IsGrouped  bool
	// The operation is one part of a batch on several partitions.
	IsBatchPart bool
	// A page had a paging state and no row.
	HasEmptyPage bool
	Start, End   int64
	Outcome      Outcome
	Error        string
	Rows         []Row
}

func (operation *Operation) isWrite() bool {
	return operation.Kind == kindPut || operation.Kind == kindDelete
}

// relaxForOldNodes drops what nodes up to commit 83755f4 did not promise.
func (operation *Operation) relaxForOldNodes() {
	operation.HasEmptyPage = false
	if operation.Outcome == outcomeRefused && (operation.IsBatchPart || strings.HasPrefix(operation.Error, "0x1001")) {
		operation.Outcome = outcomeUnknown
	}
}

func getTime() int64 { return time.Now().UnixMicro() }

// HistoryWriter adds one file to a history directory. It is safe for concurrent use.
type HistoryWriter struct {
	mutex         sync.Mutex
	buffer        *bufio.Writer
	encoder       *gob.Encoder
	outcomeCounts map[Outcome]int
}

func createHistoryWriter(directory string) *HistoryWriter {
	file, err := os.Create(filepath.Join(directory, fmt.Sprintf("%d.history", getTime())))
	exitOnError(err)
	buffer := bufio.NewWriterSize(file, 1<<20)
	return &HistoryWriter{buffer: buffer, encoder: gob.NewEncoder(buffer), outcomeCounts: map[Outcome]int{}}
}

func (writer *HistoryWriter) appendOperation(operation *Operation) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.outcomeCounts[operation.Outcome]++
	exitOnError(writer.encoder.Encode(operation))
}

// flushOperations also prints the outcomes since its last call.
func (writer *HistoryWriter) flushOperations() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	exitOnError(writer.buffer.Flush())
	fmt.Println(time.Now().Format(time.TimeOnly), writer.outcomeCounts)
	clear(writer.outcomeCounts)
}

func loadHistory(directory string) map[int64][]*Operation {
	paths, err := filepath.Glob(filepath.Join(directory, "*.history"))
	exitOnError(err)
	operationsByKey := map[int64][]*Operation{}
	for _, path := range paths {
		file, err := os.Open(path)
		exitOnError(err)
		decoder := gob.NewDecoder(bufio.NewReaderSize(file, 1<<20))
		for {
			operation := new(Operation)
			if err = decoder.Decode(operation); err == io.EOF {
				break
			}
			exitOnError(err)
			operationsByKey[operation.Key] = append(operationsByKey[operation.Key], operation)
		}
		exitOnError(file.Close())
	}
	return operationsByKey
}
