// Package corpustest gives tests a corpus that is quick to learn.
package corpustest

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
)

// Learn learns from about 2 MB of real code that every machine with Go has.
func Learn() (*corpus.Model, error) {
	source, err := corpus.GoSource()
	if err != nil {
		return nil, err
	}
	return corpus.Learn(filepath.Join(source, "net", "http"))
}

var learn = sync.OnceValues(Learn)

// New returns the corpus of a spec.
func New(t testing.TB, spec corpus.Spec) *corpus.Corpus {
	t.Helper()
	model, err := learn()
	require.NoError(t, err)
	c, err := corpus.New(model, spec)
	require.NoError(t, err)
	return c
}
