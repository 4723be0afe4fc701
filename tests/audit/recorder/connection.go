// A pipelined CQL connection. It never retries or reroutes a request.
package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	opcodeError        = 0x00
	opcodeStartup      = 0x01
	opcodeAuthenticate = 0x03
	opcodeQuery        = 0x07
	opcodePrepare      = 0x09
	opcodeExecute      = 0x0a
	opcodeBatch        = 0x0d
	opcodeAuthResponse = 0x0f
	// Longer than the server's timeout, so that a live node's explicit error is recorded.
	requestTimeout = 5 * time.Second
)

const warningFlag = 0x08 // In the frame header.

type Encoder []byte

func (body Encoder) addShort(value uint16) Encoder { return binary.BigEndian.AppendUint16(body, value) }
func (body Encoder) addInt(value int32) Encoder {
	return binary.BigEndian.AppendUint32(body, uint32(value))
}
func (body Encoder) addLong(value int64) Encoder {
	return binary.BigEndian.AppendUint64(body, uint64(value))
}
func (body Encoder) addString(text string) Encoder {
	return append(body.addShort(uint16(len(text))), text...)
}
func (body Encoder) addBytes(value []byte) Encoder {
	return append(body.addInt(int32(len(value))), value...)
}

func (body Encoder) addValues(values ...any) Encoder {
	body = body.addShort(uint16(len(values)))
	for _, value := range values {
		switch typed := value.(type) {
		case int32:
			body = body.addInt(4).addInt(typed)
		case int64:
			body = body.addInt(8).addLong(typed)
		default:
			body = body.addBytes(value.([]byte))
		}
	}
	return body
}

type Decoder []byte

func (body *Decoder) readRaw(size int) (value []byte) {
	value, *body = (*body)[:size], (*body)[size:]
	return value
}
func (body *Decoder) readInt() int32    { return int32(binary.BigEndian.Uint32(body.readRaw(4))) }
func (body *Decoder) readBytes() []byte { return body.readRaw(max(int(body.readInt()), 0)) }
func (body *Decoder) readString() string {
	return string(body.readRaw(int(binary.BigEndian.Uint16(body.readRaw(2)))))
}
func (body *Decoder) readIntegerValue() (value int64) {
	for _, part := range body.readBytes() {
		value = value<<8 | int64(part)
	}
	return value
}

type ServerError struct {
	code    int32
	message string
	details Decoder // The fields after the message.
}

// getWriteType needs a write timeout.
func (err ServerError) getWriteType() string {
	const levelAndCountsSize = 10
	err.details.readRaw(levelAndCountsSize)
	return err.details.readString()
}

func (err ServerError) Error() string { return fmt.Sprintf("%#04x %s", err.code, err.message) }

type Response struct {
	opcode byte
	body   Decoder
}

type Connection struct {
	socket       net.Conn
	frames       chan []byte
	closed       chan struct{}
	statementIDs map[string]string
	mutex        sync.Mutex // Guards the fields below.
	nextStream   uint16
	pending      map[uint16]chan Response
}

func openConnection(host string, statements []string) (*Connection, error) {
	socket, err := net.DialTimeout("tcp", net.JoinHostPort(host, "9042"), time.Second)
	if err != nil {
		return nil, err
	}
	connection := &Connection{socket: socket, frames: make(chan []byte, 1024), closed: make(chan struct{}),
		statementIDs: map[string]string{}, pending: map[uint16]chan Response{}}
	go connection.sendFrames()
	go connection.receiveFrames()
	if err = connection.completeHandshake(statements); err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

func (connection *Connection) completeHandshake(statements []string) error {
	response, err := connection.sendRequest(opcodeStartup, Encoder{}.addShort(1).addString("CQL_VERSION").addString("3.0.0"))
	if response.opcode == opcodeAuthenticate {
		password, fileErr := os.ReadFile(os.Getenv("WIDECORE_PASSWORD_FILE"))
		exitOnError(fileErr)
		token := "\x00admin\x00" + strings.TrimSpace(string(password))
		_, err = connection.sendRequest(opcodeAuthResponse, Encoder{}.addBytes([]byte(token)))
	}
	for index := 0; err == nil && index < len(statements); index++ {
		if response, err = connection.sendRequest(opcodePrepare, Encoder{}.addBytes([]byte(statements[index]))); err == nil {
			response.body.readInt() // The result kind.
			connection.statementIDs[statements[index]] = response.body.readString()
		}
	}
	return err
}

func (connection *Connection) isClosed() bool {
	select {
	case <-connection.closed:
		return true
	default:
		return false
	}
}

// sendFrames ignores write errors, since they also end receiveFrames.
func (connection *Connection) sendFrames() {
	output := bufio.NewWriterSize(connection.socket, 1<<16)
	for {
		select {
		case frame := <-connection.frames:
			output.Write(frame)
			if len(connection.frames) == 0 {
				output.Flush()
			}
		case <-connection.closed:
			return
		}
	}
}

func (connection *Connection) receiveFrames() {
	defer close(connection.closed)
	defer connection.socket.Close()
	input, header := bufio.NewReaderSize(connection.socket, 1<<16), make([]byte, 9)
	for {
		if _, err := io.ReadFull(input, header); err != nil {
			return
		}
		body := make([]byte, binary.BigEndian.Uint32(header[5:]))
		if _, err := io.ReadFull(input, body); err != nil {
			return
		}
		stream := binary.BigEndian.Uint16(header[2:])
		connection.mutex.Lock()
		receiver := connection.pending[stream]
		delete(connection.pending, stream)
		connection.mutex.Unlock()
		if receiver == nil || header[1]&^warningFlag != 0 {
			exitOnError(fmt.Errorf("unexpected response header %x", header))
		}
		response := Response{header[4], body}
		if header[1] == warningFlag {
			for range binary.BigEndian.Uint16(response.body.readRaw(2)) {
				fmt.Println("warning:", response.body.readString())
			}
		}
		receiver <- response
	}
}

func (connection *Connection) sendRequest(opcode byte, body Encoder) (Response, error) {
	receiver := make(chan Response, 1)
	connection.mutex.Lock()
	for connection.pending[connection.nextStream] != nil {
		connection.nextStream = (connection.nextStream + 1) & 0x7fff
	}
	stream := connection.nextStream
	connection.pending[stream] = receiver
	connection.mutex.Unlock()
	defer time.AfterFunc(requestTimeout, func() { connection.socket.Close() }).Stop()
	select {
	case connection.frames <- append(Encoder{4, 0}.addShort(stream), opcode).addBytes(body):
	case <-connection.closed:
	}
	select {
	case response := <-receiver:
		if response.opcode == opcodeError {
			code, message := response.body.readInt(), response.body.readString()
			return response, ServerError{code, message, response.body}
		}
		return response, nil
	case <-connection.closed:
		return Response{}, errors.New("the connection was closed or timed out")
	}
}
