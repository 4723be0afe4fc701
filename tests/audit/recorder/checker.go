// Checks the operations of one key against docs/manual/guarantees.md, knowing nothing of the server.
//
// Each row is a last-write-wins register. Completed operations set lower bounds on the timestamp
// that later reads may observe. A read observes an absent row as the oldest deletion or expired
// write that meets the bound.
package main

import (
	"cmp"
	"fmt"
	"slices"
)

type Promise string

const (
	promiseWrittenValues   Promise = "a read returns only values that were written"
	promiseRefusals        Promise = "no part of a refused write is visible"
	promiseBatchCompletion Promise = "a batch that timed out with write type BATCH is completed"
	promiseNonEmptyPages   Promise = "a page has a row or is the last"
	promiseResultShape     Promise = "rows are in order and match the query"
	promiseFreshReads      Promise = "a read sees each earlier write whose replicas overlap its own"
	promiseMonotonicReads  Promise = "a quorum read is not older than an earlier quorum read"
	promiseExpiry          Promise = "an expired row does not return"
	promiseAtomicBatches   Promise = "a batch on one partition is visible as a whole"
	promiseConvergence     Promise = "replicas become identical"
	promiseNoDowngrade     Promise = "too few replicas give an error"
	promiseExplicitErrors  Promise = "a fault gives an availability error"
)

// Servers round expiry times to seconds, and their clocks differ from the client's.
var expiryToleranceUs int64 = 1_500_000

type Violation struct {
	Promise   Promise
	Detail    string
	Operation *Operation
}

// Isolation is an interval in which a host reached no other node.
type Isolation struct {
	Host       string
	Start, End int64
}

type Register struct {
	// The deletions and expiring writes that may have been applied, by timestamp.
	removals []*Operation
	// The highest timestamps of completed writes at ALL, quorum writes and quorum reads.
	allWriteBound, quorumWriteBound, readBound int64
	// The highest timestamp of a deferred write.
	deferredWriteBound int64
}

// findObservedTimestamp returns the least timestamp from `bound` on that explains `row`, or -1.
func (register *Register) findObservedTimestamp(read *Operation, row *Row, bound int64) int64 {
	if row != nil {
		if row.Timestamp < bound {
			return -1
		}
		return row.Timestamp
	}
	if bound == 0 {
		return 0
	}
	first, _ := slices.BinarySearchFunc(register.removals, bound, func(removal *Operation, timestamp int64) int {
		return cmp.Compare(removal.Timestamp, timestamp)
	})
	for _, removal := range register.removals[first:] {
		if removal.Start+max(int64(removal.TTLSeconds)*1e6-expiryToleranceUs, 0) <= read.End {
			return removal.Timestamp
		}
	}
	return -1
}

type Observation struct {
	rowIndex  int32
	timestamp int64
}

type KeyChecker struct {
	registers       []Register
	putsByTimestamp map[int64]*Operation
	violations      []Violation
}

func (checker *KeyChecker) addViolation(promise Promise, operation *Operation, format string, arguments ...any) {
	checker.violations = append(checker.violations, Violation{promise, fmt.Sprintf(format, arguments...), operation})
}

// visitCoveredRows passes each row that `read` returned, and nil for each that it shows to be absent.
// It returns false if the rows do not match the query.
func visitCoveredRows(read *Operation, visitRow func(int32, *Row)) bool {
	index, step, returnedCount := read.FirstRow, int32(1), 0
	if read.IsReversed {
		index, step = read.LastRow, -1
	}
	for ; index >= read.FirstRow && index <= read.LastRow; index += step {
		if returnedCount == len(read.Rows) || read.Rows[returnedCount].Index != index {
			visitRow(index, nil)
			continue
		}
		visitRow(index, &read.Rows[returnedCount])
		if returnedCount++; returnedCount == int(read.Limit) {
			break
		}
		if read.IsGrouped {
			index |= versionCount - 1
		}
	}
	return returnedCount == len(read.Rows)
}

func (checker *KeyChecker) checkReturnedRow(read *Operation, row *Row) {
	put := checker.putsByTimestamp[row.Timestamp]
	if row.HasWrongValue || put == nil || put.Start > read.End || row.Index < put.FirstRow || row.Index > put.LastRow {
		checker.addViolation(promiseWrittenValues, read, "row %+v has no matching write", *row)
	} else if put.Outcome == outcomeRefused {
		checker.addViolation(promiseRefusals, read, "row %+v after error %s", *row, put.Error)
	} else if put.TTLSeconds > 0 && put.Outcome == outcomeOK && put.End+int64(put.TTLSeconds)*1e6+expiryToleranceUs < read.Start {
		checker.addViolation(promiseExpiry, read, "row %+v of write %+v", *row, *put)
	}
}

// checkRead must be called with the bounds at the start of `read`.
func (checker *KeyChecker) checkRead(read *Operation) (observations []Observation) {
	var atomicTimestamps []int64
	matchesQuery := visitCoveredRows(read, func(index int32, row *Row) {
		register, timestamp := &checker.registers[index], int64(0)
		if row != nil {
			checker.checkReturnedRow(read, row)
			timestamp = row.Timestamp
		}
		if len(checker.registers) == narrowRowCount && index >= firstAtomicRow && read.PageSize > narrowRowCount {
			atomicTimestamps = append(atomicTimestamps, timestamp)
		}
		writeBound, readBound := register.quorumWriteBound, register.readBound
		if read.Level == levelOne && read.Kind != kindReplicaRead {
			writeBound, readBound = register.allWriteBound, 0
		}
		if observed := register.findObservedTimestamp(read, row, max(writeBound, readBound)); observed > readBound {
			observations = append(observations, Observation{index, observed})
		} else if register.findObservedTimestamp(read, row, writeBound) < 0 {
			checker.addViolation(promiseFreshReads, read, "row %d has timestamp %d after the write of %d", index, timestamp, writeBound)
		} else if observed < 0 {
			checker.addViolation(promiseMonotonicReads, read, "row %d has timestamp %d after a read of %d", index, timestamp, readBound)
		}
		if read.Kind == kindReplicaRead && register.deferredWriteBound > writeBound &&
			register.findObservedTimestamp(read, row, register.deferredWriteBound) < 0 {
			checker.addViolation(promiseBatchCompletion, read, "row %d has timestamp %d after the batch of %d", index, timestamp, register.deferredWriteBound)
		}
	})
	if !matchesQuery {
		checker.addViolation(promiseResultShape, read, "unexpected row")
	}
	if len(slices.Compact(atomicTimestamps)) > 1 {
		checker.addViolation(promiseAtomicBatches, read, "the rows from %d on differ", firstAtomicRow)
	}
	return observations
}

func (checker *KeyChecker) raiseBounds(operation *Operation, observations []Observation) {
	if operation.Level == levelOne {
		return
	}
	for _, observation := range observations {
		register := &checker.registers[observation.rowIndex]
		register.readBound = max(register.readBound, observation.timestamp)
	}
	for index := operation.FirstRow; operation.isWrite() && index <= operation.LastRow; index++ {
		register := &checker.registers[index]
		register.quorumWriteBound = max(register.quorumWriteBound, operation.Timestamp)
		if operation.Level == levelAll {
			register.allWriteBound = max(register.allWriteBound, operation.Timestamp)
		}
	}
}

func (checker *KeyChecker) indexWrites(operations []*Operation) {
	slices.SortFunc(operations, func(first, second *Operation) int { return cmp.Compare(first.Timestamp, second.Timestamp) })
	for _, write := range operations {
		if write.Kind == kindPut {
			checker.putsByTimestamp[write.Timestamp] = write
		}
		if !write.isWrite() || write.Outcome == outcomeRefused {
			continue
		}
		for index := write.FirstRow; index <= write.LastRow; index++ {
			register := &checker.registers[index]
			if write.Kind == kindDelete || write.TTLSeconds > 0 {
				register.removals = append(register.removals, write)
			}
			if write.Outcome == outcomeDeferred {
				register.deferredWriteBound = write.Timestamp
			}
		}
	}
}

func (checker *KeyChecker) checkOutcomes(operations []*Operation, isolations []Isolation) {
	var replicaRead *Operation
	for _, operation := range operations {
		if operation.Outcome == outcomeUnexpected {
			checker.addViolation(promiseExplicitErrors, operation, "%s", operation.Error)
		}
		if operation.HasEmptyPage {
			checker.addViolation(promiseNonEmptyPages, operation, "a page has a paging state and no row")
		}
		if operation.Outcome != outcomeOK {
			continue
		}
		for _, isolation := range isolations {
			if operation.Level != levelOne && isolation.Host == operation.Host && isolation.Start < operation.Start && operation.End < isolation.End {
				checker.addViolation(promiseNoDowngrade, operation, "succeeded during %+v", isolation)
			}
		}
		if operation.Kind == kindReplicaRead {
			if replicaRead != nil && !slices.Equal(replicaRead.Rows, operation.Rows) {
				checker.addViolation(promiseConvergence, operation, "host %s has %v", replicaRead.Host, replicaRead.Rows)
			}
			replicaRead = operation
		}
	}
}

// findViolations reorders `operations`, which must all have the same key.
func findViolations(operations []*Operation, isolations []Isolation) []Violation {
	checker := KeyChecker{registers: make([]Register, getRowCount(operations[0].Key)), putsByTimestamp: map[int64]*Operation{}}
	checker.indexWrites(operations)
	checker.checkOutcomes(operations, isolations)
	// Starts are even and ends are odd, so that operations which touch count as concurrent.
	type Event struct {
		order     int64
		operation *Operation
	}
	var events []Event
	for _, operation := range operations {
		if operation.Outcome == outcomeOK {
			events = append(events, Event{2 * operation.Start, operation}, Event{2*operation.End + 1, operation})
		}
	}
	slices.SortFunc(events, func(first, second Event) int { return cmp.Compare(first.order, second.order) })
	observationsByRead := map[*Operation][]Observation{}
	for _, event := range events {
		if event.order%2 == 1 {
			checker.raiseBounds(event.operation, observationsByRead[event.operation])
			delete(observationsByRead, event.operation)
		} else if !event.operation.isWrite() {
			observationsByRead[event.operation] = checker.checkRead(event.operation)
		}
	}
	return checker.violations
}
