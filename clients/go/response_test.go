package coengage

import (
	"encoding/json"
	"fmt"
	"testing"
)

func BenchmarkDecoding(b *testing.B) {
	var document struct {
		Items   []string
		Scores  []float64
		Sources []int
	}
	for number := 0; number < 200; number++ {
		document.Items = append(document.Items, fmt.Sprint(number*7919))
		document.Scores, document.Sources = append(document.Scores, float64(9973-number)/1e6), append(document.Sources, 3)
	}
	binaryBody := encodeResult(1, document.Items...)
	jsonBody, _ := json.Marshal(document)
	b.Run("binary", func(b *testing.B) {
		for step := 0; step < b.N; step++ {
			decodeResults(binaryBody)
		}
	})
	b.Run("JSON", func(b *testing.B) {
		for step := 0; step < b.N; step++ {
			document.Items, document.Scores, document.Sources = nil, nil, nil
			json.Unmarshal(jsonBody, &document)
		}
	})
}
