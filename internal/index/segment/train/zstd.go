package main

import (
	"log"

	"github.com/klauspost/compress/zstd"
)

// zstdDictionary adds entropy tables to the dictionary.
func zstdDictionary(samples []sample) []byte {
	var contents [][]byte
	for i := 0; i < len(samples); i += 30 {
		contents = append(contents, samples[i].text)
	}
	dictionary, err := zstd.BuildDict(zstd.BuildDictOptions{
		ID: 1, Contents: contents, History: buildDictionary(samples), Offsets: [3]int{1, 4, 8}, Level: zstd.SpeedBetterCompression,
	})
	if err != nil {
		log.Fatal(err)
	}
	return dictionary
}
