// The commands of client_program.py, for ScyllaDB's shard-aware gocql.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/gocql/gocql"
)

func writeAndRead(session *gocql.Session, key int) (string, error) {
	for index := range 10 {
		insert := session.Query("INSERT INTO rows (p, c, v) VALUES (?, ?, ?)", key, index, fmt.Sprint("v", index))
		if err := insert.Exec(); err != nil {
			return "", err
		}
	}
	rows := session.Query("SELECT c, v FROM rows WHERE p = ?", key).PageSize(3).Iter()
	var text, value string
	for index := 0; rows.Scan(&index, &value); {
		text += fmt.Sprintf("%d=%s;", index, value)
	}
	return text, rows.Close()
}

// The driver encodes a number again whenever it has prepared the statement again.
type number int64

func (value number) MarshalCQL(info gocql.TypeInfo) ([]byte, error) {
	if info.Type() == gocql.TypeDouble {
		return gocql.Marshal(info, float64(value))
	}
	return gocql.Marshal(info, int64(value))
}

func runStatement(session *gocql.Session, command, argument, text string) (string, error) {
	if command == "read" {
		row := map[string]any{}
		if err := session.Query(text).MapScan(row); err == gocql.ErrNotFound {
			return "null", nil
		} else if err != nil {
			return "", err
		}
		if point, isPoint := row[argument].(map[string]any); isPoint {
			return fmt.Sprint(point["x"]), nil
		}
		return fmt.Sprint(row[argument]), nil
	}
	value, err := strconv.ParseInt(argument, 10, 64)
	if err != nil {
		return "", err
	}
	if command == "bigint" {
		return "ok", session.Query(text, number(value)).Exec()
	}
	// The driver omits a field that its metadata lacks.
	return "ok", session.Query(text, map[string]any{"x": number(value), "y": number(value)}).Exec()
}

func runCommand(session *gocql.Session, line string) (string, error) {
	if key, err := strconv.Atoi(line); err == nil {
		return writeAndRead(session, key)
	}
	words := strings.SplitN(line, " ", 3)
	return runStatement(session, words[0], words[1], words[2])
}

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Keyspace = "drivers"
	cluster.Consistency = gocql.Quorum
	cluster.DisableSkipMetadata = len(os.Args) < 3
	cluster.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(gocql.RoundRobinHostPolicy())
	session, err := cluster.CreateSession()
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if text, err := runCommand(session, lines.Text()); err != nil {
			fmt.Printf("error %q\n", err)
		} else {
			fmt.Println(text)
		}
	}
}
