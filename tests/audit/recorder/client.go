// Translates operations into CQL requests to one node, and their responses into outcomes and rows.
package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	selectPrefix    = "SELECT key, feature, version, value FROM audit.rows WHERE "
	sliceCondition  = "key = ? AND (feature, version) >= (?, ?) AND (feature, version) <= (?, ?)"
	insertRow       = "INSERT INTO audit.rows (key, feature, version, value) VALUES (?, ?, ?, ?) USING TTL ?"
	deletePrefix    = "DELETE FROM audit.rows WHERE "
	selectTokenSpan = "SELECT key, feature, version, value, writetime(value) FROM audit.rows WHERE token(key) >= ? AND token(key) <= ?"
	// No row has this version, so the scan uses up its timeout without a result.
	selectNoRow      = selectPrefix + "token(key) >= ? AND version = -1 ALLOW FILTERING USING TIMEOUT 20ms"
	reversedClause   = " ORDER BY feature DESC, version DESC"
	groupedClause    = " GROUP BY feature"
	unpreparedCode   = 0x2500
	plainColumnCount = 4
	limitClause      = " LIMIT ?"
)

var conditions = []string{"key = ?", "key = ? AND feature = ?", "key = ? AND feature = ? AND version = ?", sliceCondition}

var usesLocalLevels bool

func encodeLevel(level uint16) uint16 {
	const localQuorum, localOne = 6, 10
	switch {
	case usesLocalLevels && level == levelQuorum:
		return localQuorum
	case usesLocalLevels && level == levelOne:
		return localOne
	}
	return level
}

func listStatements() []string {
	statements := []string{insertRow, selectTokenSpan, selectNoRow}
	for _, condition := range conditions {
		statements = append(statements, deletePrefix+condition)
		for _, clause := range []string{"", reversedClause, groupedClause} {
			statements = append(statements, selectPrefix+condition+clause, selectPrefix+condition+clause+limitClause)
		}
	}
	return statements
}

func createTable(host, tableOptions string) {
	connection, err := openConnection(host, nil)
	exitOnError(err)
	for _, statement := range []string{
		"CREATE KEYSPACE audit WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
		"CREATE TABLE audit.rows (key bigint, feature int, version int, value blob, PRIMARY KEY (key, feature, version)) " + tableOptions,
	} {
		_, err = connection.sendRequest(opcodeQuery, append(Encoder{}.addBytes([]byte(statement)).addShort(levelOne), 0))
		exitOnError(err)
	}
}

// bindCondition returns the most specific condition for the rows of `operation`.
func bindCondition(operation *Operation) (string, []any) {
	first, last := operation.FirstRow, operation.LastRow
	values := []any{operation.Key, first / versionCount, first % versionCount, last / versionCount, last % versionCount}
	switch {
	case first == 0 && last == getRowCount(operation.Key)-1:
		return conditions[0], values[:1]
	case first%versionCount == 0 && last == first+versionCount-1:
		return conditions[1], values[:2]
	case first == last:
		return conditions[2], values[:3]
	}
	return sliceCondition, values
}

// computeValue starts with `timestamp`, so that a read can select plain columns like bid-lookup.
func computeValue(key int64, rowIndex int32, timestamp int64) []byte {
	generator := rand.NewPCG(uint64(key*wideRowCount)+uint64(rowIndex), uint64(timestamp))
	size := 16 + int(generator.Uint64()%400)
	value := make(Encoder, 0, size+8).addLong(timestamp)
	for len(value) < size {
		value = value.addLong(int64(generator.Uint64()))
	}
	if key%2 == 0 {
		clear(value[size/2:]) // Makes the partition compressible.
	}
	return value[:size]
}

func classifyError(err error) Outcome {
	var serverError ServerError
	if !errors.As(err, &serverError) {
		return outcomeUnknown
	}
	switch serverError.code {
	case 0x1000, 0x1001, 0x1002, 0x2300, unpreparedCode: // Unavailable, Overloaded, IsBootstrapping, rate limit.
		return outcomeRefused
	case 0x1100: // WriteTimeout
		if serverError.getWriteType() == "BATCH" {
			return outcomeDeferred
		}
		return outcomeUnknown
	case 0x1200, 0x1300, 0x1500: // ReadTimeout and failures.
		return outcomeUnknown
	}
	return outcomeUnexpected
}

// NodeClient has one connection, which it reopens when it is lost. It is safe for concurrent use.
type NodeClient struct {
	host        string
	mutex       sync.Mutex
	connection  *Connection
	attemptTime time.Time
}

func (client *NodeClient) getConnection() *Connection {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.connection != nil && client.connection.isClosed() {
		client.connection = nil
	}
	if client.connection == nil && time.Since(client.attemptTime) > 20*time.Millisecond {
		var err error
		client.connection, err = openConnection(client.host, listStatements())
		if err != nil && classifyError(err) == outcomeUnexpected {
			exitOnError(fmt.Errorf("handshake with host %s: %w", client.host, err))
		}
		client.attemptTime = time.Now()
	}
	return client.connection
}

// recordRequest returns false if the node accepts no connection.
func (client *NodeClient) recordRequest(operation *Operation, sendRequest func(*Connection) error) bool {
	connection := client.getConnection()
	if connection == nil {
		return false
	}
	operation.Host, operation.Start = client.host, getTime()
	err := sendRequest(connection)
	operation.End, operation.Outcome = getTime(), outcomeOK
	if err != nil {
		operation.Outcome, operation.Error, operation.Rows = classifyError(err), err.Error(), nil
	}
	if serverError := (ServerError{}); errors.As(err, &serverError) && serverError.code == unpreparedCode {
		connection.socket.Close() // The next connection prepares all statements.
	}
	return true
}

func (client *NodeClient) executeOperation(operation *Operation) bool {
	return client.recordRequest(operation, func(connection *Connection) error {
		if operation.isWrite() {
			return sendWrite(connection, operation)
		}
		condition, values := bindCondition(operation)
		if operation.IsReversed {
			condition += reversedClause
		} else if operation.IsGrouped {
			condition += groupedClause
		}
		if operation.Limit > 0 {
			condition, values = condition+limitClause, append(values, operation.Limit)
		}
		return readPages(connection, operation, selectPrefix+condition, values, func(key int64, row Row) {
			row.HasWrongValue = row.HasWrongValue || key != operation.Key
			operation.Rows = append(operation.Rows, row)
		})
	})
}

const (
	valuesFlag       = 0x01
	skipMetadataFlag = 0x02
	pageSizeFlag     = 0x04
	pagingStateFlag  = 0x08
	timestampFlag    = 0x20
	noMetadataFlag   = 0x04
	morePagesFlag    = 0x02
	loggedBatch      = 0
	unloggedBatch    = 1
	preparedEntry    = 1
)

func bindRow(put *Operation, index int32) []any {
	return []any{put.Key, index / versionCount, index % versionCount, computeValue(put.Key, index, put.Timestamp), put.TTLSeconds}
}

// sendBatch sends `puts`, which must have the same level and timestamp.
func sendBatch(connection *Connection, batchType byte, puts ...*Operation) error {
	var entries Encoder
	var entryCount uint16
	for _, put := range puts {
		for index := put.FirstRow; index <= put.LastRow; index++ {
			entries = append(entries, preparedEntry).addString(connection.statementIDs[insertRow]).addValues(bindRow(put, index)...)
			entryCount++
		}
	}
	body := append(Encoder{batchType}.addShort(entryCount), entries...)
	_, err := connection.sendRequest(opcodeBatch, append(body.addShort(encodeLevel(puts[0].Level)), timestampFlag).addLong(puts[0].Timestamp))
	return err
}

func sendWrite(connection *Connection, operation *Operation) error {
	if operation.Kind == kindPut && operation.FirstRow != operation.LastRow {
		return sendBatch(connection, unloggedBatch, operation)
	}
	statement, values := insertRow, bindRow(operation, operation.FirstRow)
	if operation.Kind == kindDelete {
		statement, values = bindCondition(operation)
		statement = deletePrefix + statement
	}
	body := append(Encoder{}.addString(connection.statementIDs[statement]).addShort(encodeLevel(operation.Level)), valuesFlag|timestampFlag)
	_, err := connection.sendRequest(opcodeExecute, body.addValues(values...).addLong(operation.Timestamp))
	return err
}

// skipColumnSpecifications needs one table and native types. A node may send them despite skipMetadataFlag.
func skipColumnSpecifications(page *Decoder, columnCount int32) {
	page.readString() // The keyspace.
	page.readString() // The table.
	for range columnCount {
		page.readString() // The name.
		page.readRaw(2)   // The type.
	}
}

func readPages(connection *Connection, operation *Operation, statement string, values []any, addRow func(int64, Row)) error {
	var pagingState []byte
	for flags := byte(valuesFlag | skipMetadataFlag | pageSizeFlag); ; flags |= pagingStateFlag {
		body := append(Encoder{}.addString(connection.statementIDs[statement]).addShort(encodeLevel(operation.Level)), flags)
		body = body.addValues(values...).addInt(operation.PageSize)
		if pagingState != nil {
			body = body.addBytes(pagingState)
		}
		response, err := connection.sendRequest(opcodeExecute, body)
		if err != nil {
			return err
		}
		page := &response.body
		page.readInt() // The result kind.
		pageFlags, columnCount := page.readInt(), page.readInt()
		if pageFlags&morePagesFlag != 0 {
			pagingState = page.readBytes()
		}
		if pageFlags&noMetadataFlag == 0 {
			skipColumnSpecifications(page, columnCount)
		}
		rowCount := page.readInt()
		if rowCount == 0 && pageFlags&morePagesFlag != 0 {
			operation.HasEmptyPage = true
			return errors.New("a page has a paging state and no row")
		}
		for range rowCount {
			key := page.readIntegerValue()
			index := int32(page.readIntegerValue()*versionCount + page.readIntegerValue())
			value, timestamp := page.readBytes(), int64(0)
			if columnCount > plainColumnCount {
				timestamp = page.readIntegerValue()
			} else if len(value) >= 8 {
				timestamp = int64(binary.BigEndian.Uint64(value))
			}
			addRow(key, Row{index, timestamp, !bytes.Equal(value, computeValue(key, index, timestamp))})
		}
		if pageFlags&morePagesFlag == 0 {
			return nil
		}
	}
}
