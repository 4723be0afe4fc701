package main

import (
	"slices"
	"testing"
)

func TestCheckerFindsEachViolation(test *testing.T) {
	makeWrite := func(kind Kind, timestamp int64, outcome Outcome) Operation {
		return Operation{Kind: kind, Timestamp: timestamp, Outcome: outcome}
	}
	makeRead := func(rows ...Row) Operation { return Operation{Kind: kindRead, LastRow: narrowRowCount - 1, Rows: rows} }
	first, second := makeWrite(kindPut, 1, outcomeOK), makeWrite(kindPut, 2, outcomeOK)
	unknown, deletion := makeWrite(kindPut, 2, outcomeUnknown), makeWrite(kindDelete, 2, outcomeOK)
	deferred := makeWrite(kindPut, 2, outcomeDeferred)
	oldRow, newRow := Row{Timestamp: 1}, Row{Timestamp: 2}
	batch := Operation{Kind: kindPut, Timestamp: 1, FirstRow: firstAtomicRow, LastRow: 15, Outcome: outcomeUnknown}
	twoRows := Operation{Kind: kindPut, Timestamp: 1, LastRow: 1}
	secondRow := []Row{{Index: 1, Timestamp: 1}}
	for name, testCase := range map[string]struct {
		expected Promise
		history  []Operation
	}{
		"fresh read":           {"", []Operation{first, second, makeRead(newRow)}},
		"late unknown write":   {"", []Operation{first, unknown, makeRead(oldRow), makeRead(newRow)}},
		"deleted row":          {"", []Operation{first, deletion, makeRead()}},
		"stale read at ONE":    {"", []Operation{first, {Kind: kindRead, Level: levelOne}}},
		"stale read":           {promiseFreshReads, []Operation{first, second, makeRead(oldRow)}},
		"lost write":           {promiseFreshReads, []Operation{first, makeRead()}},
		"lost write at ALL":    {promiseFreshReads, []Operation{{Kind: kindPut, Timestamp: 1, Level: levelAll}, {Kind: kindRead, Level: levelOne}}},
		"resurrection":         {promiseFreshReads, []Operation{first, deletion, makeRead(oldRow)}},
		"premature deletion":   {promiseFreshReads, []Operation{first, makeRead(), deletion}},
		"premature expiry":     {promiseFreshReads, []Operation{{Kind: kindPut, Timestamp: 1, TTLSeconds: 60}, makeRead()}},
		"skipped by LIMIT":     {promiseFreshReads, []Operation{twoRows, {Kind: kindRead, LastRow: 3, Limit: 1, Rows: secondRow}}},
		"skipped by GROUP BY":  {promiseFreshReads, []Operation{twoRows, {Kind: kindRead, LastRow: 3, IsGrouped: true, Rows: secondRow}}},
		"reverted read":        {promiseMonotonicReads, []Operation{first, unknown, makeRead(newRow), makeRead(oldRow)}},
		"refused write":        {promiseRefusals, []Operation{makeWrite(kindPut, 1, outcomeRefused), makeRead(oldRow)}},
		"refused deletion":     {promiseFreshReads, []Operation{first, makeWrite(kindDelete, 2, outcomeRefused), makeRead()}},
		"late batch":           {"", []Operation{first, deferred, makeRead(oldRow), {Kind: kindReplicaRead, Rows: []Row{newRow}}}},
		"incomplete batch":     {promiseBatchCompletion, []Operation{first, deferred, {Kind: kindReplicaRead, Rows: []Row{oldRow}}}},
		"empty page":           {promiseNonEmptyPages, []Operation{{Kind: kindRead, HasEmptyPage: true, Outcome: outcomeUnknown}}},
		"future write":         {promiseWrittenValues, []Operation{makeRead(oldRow), first}},
		"wrong value":          {promiseWrittenValues, []Operation{first, makeRead(Row{0, 1, true})}},
		"repeated row":         {promiseResultShape, []Operation{first, makeRead(oldRow, oldRow)}},
		"expired row":          {promiseExpiry, []Operation{{Kind: kindPut, Timestamp: 1, TTLSeconds: 1}, makeRead(oldRow)}},
		"partial batch":        {promiseAtomicBatches, []Operation{batch, makeRead(Row{Index: firstAtomicRow, Timestamp: 1})}},
		"different replicas":   {promiseConvergence, []Operation{unknown, {Kind: kindReplicaRead}, {Kind: kindReplicaRead, Rows: []Row{newRow}}}},
		"isolated coordinator": {promiseNoDowngrade, []Operation{{Kind: kindRead, Host: "isolated"}}},
		"internal error":       {promiseExplicitErrors, []Operation{makeWrite(kindPut, 1, outcomeUnexpected)}},
	} {
		var operations []*Operation
		for index, operation := range testCase.history {
			operation.Key, operation.PageSize = hotKey, defaultPageSize
			operation.Start, operation.End = int64(index+1)*10e6, int64(index+1)*10e6+1000
			if operation.Level == 0 {
				operation.Level = levelQuorum
			}
			if operation.Outcome == "" {
				operation.Outcome = outcomeOK
			}
			operations = append(operations, &operation)
		}
		var actual, expected []Promise
		for _, violation := range findViolations(operations, []Isolation{{"isolated", 0, 1e9}}) {
			actual = append(actual, violation.Promise)
		}
		if testCase.expected != "" {
			expected = append(expected, testCase.expected)
		}
		if !slices.Equal(actual, expected) {
			test.Errorf("%s: violations are %q, expected %q", name, actual, expected)
		}
	}
}

func TestErrorsAreClassifiedByTheirPromise(test *testing.T) {
	makeTimeout := func(writeType string) ServerError {
		return ServerError{code: 0x1100, details: Decoder(Encoder{}.addShort(levelQuorum).addInt(1).addInt(2).addString(writeType))}
	}
	for expected, serverErrors := range map[Outcome][]ServerError{
		outcomeRefused:    {{code: 0x1000}, {code: 0x1001}, {code: 0x1002}, {code: 0x2300}, {code: unpreparedCode}},
		outcomeUnknown:    {makeTimeout("BATCH_LOG"), makeTimeout("UNLOGGED_BATCH"), {code: 0x1500}},
		outcomeDeferred:   {makeTimeout("BATCH")},
		outcomeUnexpected: {{code: 0x0000}, {code: 0x2200}},
	} {
		for _, serverError := range serverErrors {
			if actual := classifyError(serverError); actual != expected {
				test.Errorf("error %v has outcome %s, expected %s", serverError, actual, expected)
			}
		}
	}
}
