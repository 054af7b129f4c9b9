// The closed-loop callers of read_routes.py. It reads a job as JSON, and prints its calls and its CPU seconds.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"coengage"
)

type arguments struct {
	UserID  string   `json:"user_id"`
	ItemID  string   `json:"item_id"`
	UserIDs []string `json:"user_ids"`
	coengage.Options
}

var job struct {
	Endpoints   []string
	Key, Method string
	Seconds     float64
	Concurrency int
	Calls       []arguments // For the client.
	Messages    [][]string  // Or else the HTTP requests of each endpoint.
}

func check(_ any, err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func callClient(client *coengage.Client, number int) {
	switch ctx, call := context.Background(), job.Calls[number%len(job.Calls)]; job.Method {
	case "recommend":
		check(client.Recommend(ctx, call.UserID, call.Options))
	case "recommend_batch":
		check(client.RecommendBatch(ctx, call.UserIDs, call.Options))
	case "get_similar_items":
		check(client.GetSimilarItems(ctx, call.ItemID, call.Options))
	case "get_similar_users":
		check(client.GetSimilarUsers(ctx, call.UserID, call.Count))
	}
}

// createSender returns a function that sends one of the endpoint's messages, and reports whether it was not shed.
func createSender(index int) func(number int) bool {
	var socket net.Conn
	address, err := url.Parse(job.Endpoints[index])
	reader, messages := bufio.NewReaderSize(nil, 64<<10), job.Messages[index]
	return func(number int) bool {
		if socket == nil {
			if address.Scheme == "https" {
				socket, err = tls.Dial("tcp", address.Host, nil)
			} else {
				socket, err = net.Dial("tcp", address.Host)
			}
			check(nil, err)
			reader.Reset(socket)
		}
		check(io.WriteString(socket, messages[number%len(messages)]))
		response, err := http.ReadResponse(reader, nil)
		check(nil, err)
		check(io.Copy(io.Discard, response.Body))
		if response.StatusCode != 200 && response.StatusCode != 503 {
			log.Fatal(response.Status)
		}
		if response.Close {
			socket.Close()
			socket = nil
		}
		return response.StatusCode == 200
	}
}

func readCPUSeconds() float64 {
	var usage syscall.Rusage
	check(nil, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func main() {
	check(nil, json.NewDecoder(os.Stdin).Decode(&job))
	client, err := coengage.NewClient(coengage.Config{Endpoints: job.Endpoints, APIKey: job.Key})
	check(nil, err)
	var group sync.WaitGroup
	var callCount, successCount atomic.Int64
	deadline, initialSeconds := time.Now().Add(time.Duration(job.Seconds*1e9)), readCPUSeconds()
	for worker := 0; worker < job.Concurrency; worker++ {
		send := func(number int) bool { callClient(client, number); return true }
		if job.Messages != nil {
			send = createSender(worker % len(job.Endpoints))
		}
		group.Add(1)
		go func() {
			defer group.Done()
			for time.Now().Before(deadline) {
				if send(int(callCount.Add(1))) {
					successCount.Add(1)
				}
			}
		}()
	}
	group.Wait()
	fmt.Println(successCount.Load(), readCPUSeconds()-initialSeconds)
}
