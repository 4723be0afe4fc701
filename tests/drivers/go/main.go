// The scenario of test_drivers.py, for ScyllaDB's shard-aware gocql.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strconv"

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

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Keyspace = "drivers"
	cluster.Consistency = gocql.Quorum
	cluster.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(gocql.RoundRobinHostPolicy())
	session, err := cluster.CreateSession()
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key, err := strconv.Atoi(lines.Text())
		if err != nil {
			log.Fatal(err)
		}
		if text, err := writeAndRead(session, key); err != nil {
			fmt.Printf("error %q\n", err)
		} else {
			fmt.Println(text)
		}
	}
}
