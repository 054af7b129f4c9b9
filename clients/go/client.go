// Package coengage reads candidates from a coengage cluster. It follows docs/clients.md: it routes each request to
// the user's shard, pipelines requests, hedges and retries within budgets, and never returns a lower version than before.
package coengage

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
	"unicode/utf8"
)

// Config describes a cluster. Only Endpoints is required.
type Config struct {
	Endpoints   []string      // The URLs of all servers, such as "http://127.0.0.1:8400".
	APIKey      string        // A key with the scope read.
	TLS         *tls.Config   // For https. By default, the system's certificate authorities are trusted.
	Timeout     time.Duration // Of a call with all its attempts. 10 s by default.
	Connections int           // The most per server, 8 by default. Each uses one of the server's request processes.
}

// Options are the HTTP parameters of the same names. A zero value selects the scenario's value, or else the default.
type Options struct {
	Count         int                 `json:"count,omitempty"`
	Filter        map[string][]string `json:"filter,omitempty"`
	ExcludeFilter map[string][]string `json:"exclude_filter,omitempty"`
	MaxPerValue   map[string]int      `json:"max_per_value,omitempty"`
	Scenario      string              `json:"scenario,omitempty"`
	// Similar items take none of the following.
	Sources     []string `json:"sources,omitempty"`
	ExcludeSeen *bool    `json:"exclude_seen,omitempty"`
	// Batches take neither of the following.
	SeedItems    []string `json:"seed_items,omitempty"`
	ExcludeItems []string `json:"exclude_items,omitempty"`
}

type parameters struct {
	UserID  string   `json:"user_id,omitempty"`
	ItemID  string   `json:"item_id,omitempty"`
	UserIDs []string `json:"user_ids,omitempty"`
	Options
	MinVersion int64 `json:"min_version,omitempty"`
}

// A Client is safe for concurrent use. Share one in a process: the order of versions holds per Client.
type Client struct {
	balancer   *balancer
	timeout    time.Duration
	minVersion atomic.Int64
}

// NewClient returns a client, which connects at its first call.
func NewClient(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("coengage: Endpoints must hold at least one URL")
	}
	if config.Timeout <= 0 {
		config.Timeout = 10 * time.Second
	}
	if config.Connections <= 0 {
		config.Connections = 8
	}
	var endpoints []*endpoint
	for _, address := range config.Endpoints {
		server, err := newServer(address, config)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, &endpoint{server: server})
	}
	return &Client{balancer: newBalancer(endpoints), timeout: config.Timeout}, nil
}

// Close closes the connections. Running and later calls return ErrClosed.
func (c *Client) Close() {
	for _, endpoint := range c.balancer.endpoints {
		endpoint.close()
	}
}

// Recommend returns candidates for a user. userID may be empty if options has SeedItems.
func (c *Client) Recommend(ctx context.Context, userID string, options Options) (Result, error) {
	return getFirst(c.post(ctx, "/v1/recommendations", parameters{UserID: userID, Options: options}, 1))
}

// RecommendBatch returns candidates for up to 1,000 users, in order and from one version.
func (c *Client) RecommendBatch(ctx context.Context, userIDs []string, options Options) ([]Result, error) {
	return c.post(ctx, "/v1/recommendations/batch", parameters{UserIDs: userIDs, Options: options}, len(userIDs))
}

// GetSimilarItems returns an item's neighbors.
func (c *Client) GetSimilarItems(ctx context.Context, itemID string, options Options) (Result, error) {
	return getFirst(c.post(ctx, "/v1/similar-items", parameters{ItemID: itemID, Options: options}, 1))
}

// GetSimilarUsers returns up to count neighbors of a user.
func (c *Client) GetSimilarUsers(ctx context.Context, userID string, count int) (Result, error) {
	query := url.Values{"user_id": {userID}, "count": {strconv.Itoa(count)}}
	if version := c.minVersion.Load(); version != 0 {
		query.Set("min_version", strconv.FormatInt(version, 10))
	}
	return getFirst(c.read(ctx, request{target: "/v1/similar-users?" + query.Encode(), isSlow: true}, userID, 1))
}

func getFirst(results []Result, err error) (Result, error) {
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

func (c *Client) post(ctx context.Context, path string, values parameters, resultCount int) ([]Result, error) {
	for _, ids := range [][]string{{values.UserID, values.ItemID}, values.UserIDs, values.SeedItems, values.ExcludeItems} {
		for _, id := range ids {
			if !utf8.ValidString(id) { // json.Marshal would replace it with another ID.
				return nil, fmt.Errorf("coengage: an ID must be UTF-8, got %q", id)
			}
		}
	}
	values.MinVersion = c.minVersion.Load()
	body, err := json.Marshal(&values)
	if err != nil {
		return nil, err
	}
	return c.read(ctx, request{target: path, body: body, isSlow: values.UserIDs != nil}, values.UserID, resultCount)
}

func (c *Client) read(ctx context.Context, request request, userID string, resultCount int) ([]Result, error) {
	response, err := c.balancer.runAttempts(ctx, request, userID, c.timeout)
	if err != nil {
		return nil, err
	}
	results, err := decodeResults(response.body)
	if err != nil {
		return nil, err
	}
	if len(results) != resultCount || resultCount == 0 {
		return nil, fmt.Errorf("coengage: expected %d results, got %d", resultCount, len(results))
	}
	for version := results[0].Version; ; {
		if highest := c.minVersion.Load(); version <= highest || c.minVersion.CompareAndSwap(highest, version) {
			return results, nil
		}
	}
}
