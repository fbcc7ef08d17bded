// Command train writes the two tables that the segment format builds in: the
// frequent trigrams and the compression dictionary. New tables make a new
// format version. From the segment package's folder:
//
//	go run ./train PROJECT_DIR...
package main

import (
	"bytes"
	"hash/crc32"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

const (
	sampleSize = 2048 // about a segment's block
	// One file in fileStride is read, and at most perFile samples of it, so that
	// a few huge generated files don't decide the tables.
	fileStride, perFile = 3, 16
	// A trigram is frequent if it is in this share of samples.
	frequentShare = 0.003
)

// sample is a piece of one file.
type sample struct {
	text    []byte
	project int
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: train PROJECT_DIR PROJECT_DIR...")
	}
	var samples []sample
	for project, dir := range os.Args[1:] {
		texts, err := readSamples(os.DirFS(dir))
		if err != nil {
			log.Fatal(err)
		}
		for _, text := range texts {
			samples = append(samples, sample{text, project})
		}
	}
	for path, table := range map[string][]byte{
		"grams/frequent.bin":   frequentTrigrams(samples),
		"codec/dictionary.bin": buildDictionary(samples),
	} {
		if err := os.WriteFile(filepath.FromSlash(path), table, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

func readSamples(dir fs.FS) (texts [][]byte, err error) {
	err = fs.WalkDir(dir, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && entry.Name() == ".git":
			return fs.SkipDir
		case !entry.Type().IsRegular() || crc32.ChecksumIEEE([]byte(path))%fileStride != 0:
			return nil
		}
		text, err := fs.ReadFile(dir, path)
		if err == nil && len(text) > 0 && utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 {
			texts = slices.AppendSeq(texts, slices.Chunk(text[:min(len(text), perFile*sampleSize)], sampleSize))
		}
		return err
	})
	return texts, err
}

func frequentTrigrams(samples []sample) []byte {
	counts := make([]int, grams.Slots)
	extractor := grams.NewExtractor()
	for _, s := range samples {
		for _, slot := range extractor.Slots(planner.Fold(nil, s.text), nil) {
			counts[slot]++
		}
	}
	table := make([]byte, grams.Trigrams/8)
	for trigram, count := range counts[:grams.Trigrams] {
		if float64(count) >= frequentShare*float64(len(samples)) {
			table[trigram/8] |= 1 << (trigram % 8)
		}
	}
	return table
}
