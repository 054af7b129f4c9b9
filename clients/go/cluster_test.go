package coengage

// tests/client/test_go_client.py runs these against two shards of two replicas. There, the user "G/N é" has engaged with
// all of the items "G/0" to "G/5" except "G/N", for each group G below 40 and each N below 6.

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

func connectToCluster(t *testing.T) (*Client, []string) {
	urls := strings.Fields(os.Getenv("COENGAGE_TEST_ENDPOINTS"))
	if len(urls) == 0 {
		t.Skip("COENGAGE_TEST_ENDPOINTS is not set")
	}
	return createClient(t, Config{Endpoints: urls, Connections: 2}), urls
}

func checkGroups(t *testing.T, client *Client) {
	runConcurrently(40, func(group int) {
		for step := 0; step < 30; step++ {
			itemID := fmt.Sprint(group, "/", step%6)
			result, err := client.Recommend(background, itemID+" é", Options{Count: 1, Sources: []string{"u2i2i"}})
			checkEqual(t, []any{result.IDs, result.Sources, err}, []any{[]string{itemID}, []uint8{SourceU2I2I}, nil})
			result, err = client.GetSimilarItems(background, itemID, Options{Filter: map[string][]string{"number": {fmt.Sprint((step + 1) % 6)}}})
			checkEqual(t, []any{result.IDs, err}, []any{[]string{fmt.Sprint(group, "/", (step+1)%6)}, nil})
		}
	})
}

// TestClusterAnswersEachCall also runs while a server is paused.
func TestClusterAnswersEachCall(t *testing.T) {
	client, _ := connectToCluster(t)
	checkGroups(t, client)
	checkEqual(t, client.minVersion.Load() > 0, true)
}

func TestClusterSlotsAreLearned(t *testing.T) {
	client, _ := connectToCluster(t)
	hasOwners := func() bool {
		client.balancer.mutex.Lock()
		defer client.balancer.mutex.Unlock()
		first, last := client.balancer.listCandidates(&call{userID: "42"}, time.Now()), client.balancer.owners[255]
		return len(first) == 2 && len(last) == 2 && first[0].endSlot == 128 && last[0].firstSlot == 128
	}
	for deadline := time.Now().Add(testTimeout); !hasOwners() && !t.Failed(); checkGroups(t, client) {
		if time.Now().After(deadline) {
			t.Fatal("the slots are unknown")
		}
	}
	checkGroups(t, client)
}

func TestClusterResultsEqualJSON(t *testing.T) {
	client, urls := connectToCluster(t)
	items, itemError := client.GetSimilarItems(background, "3/1", Options{})
	users, userError := client.GetSimilarUsers(background, "3/1 é", 3)
	checkEqual(t, []any{len(items.IDs), itemError, len(users.IDs), userError}, []any{5, nil, 3, nil})
	for target, result := range map[string]Result{"items?item_id=3/1": items, "users?user_id=3/1+%C3%A9&count=3": users} {
		var expected struct {
			Version      int64
			Items, Users []string
			Scores       []float64
		}
		response, err := http.Get(urls[0] + "/v1/similar-" + target + "&min_version=1")
		if err != nil || json.NewDecoder(response.Body).Decode(&expected) != nil {
			t.Fatal(target, err)
		}
		response.Body.Close()
		checkEqual(t, []any{result.Version, result.IDs, result.Scores}, []any{expected.Version, append(expected.Items, expected.Users...), expected.Scores})
	}
}

func TestClusterAppliesOptions(t *testing.T) {
	client, _ := connectToCluster(t)
	results, err := client.RecommendBatch(background, []string{"5/2 é", "6/3 é"}, Options{Sources: []string{"u2i2i"}})
	if err != nil {
		t.Fatal(err)
	}
	checkEqual(t, [][]string{results[0].IDs, results[1].IDs}, [][]string{{"5/2"}, {"6/3"}})
	excludeSeen := false
	result, err := client.Recommend(background, "", Options{
		SeedItems:     []string{"7/0"},
		ExcludeItems:  []string{"7/0", "7/1", "7/2"},
		ExcludeFilter: map[string][]string{"number": {"3", "4"}},
		MaxPerValue:   map[string]int{"number": 1},
		Sources:       []string{"u2i2i"},
		ExcludeSeen:   &excludeSeen,
	})
	checkEqual(t, []any{result.IDs, err}, []any{[]string{"7/5"}, nil})
	var refusal *Error
	_, err = client.Recommend(background, "a", Options{Scenario: "unknown"})
	checkEqual(t, errors.As(err, &refusal) && refusal.Status == 400 && strings.Contains(refusal.Detail, "scenario"), true)
}
