package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyObstaclesThatBearOnAQueryCount(t *testing.T) {
	for source, want := range map[string]Obstacles{
		`lang:go path:café`:   0,
		`repo:a/b NOT café`:   0,
		`needle NOT café`:     BinarySources | LFSSources,
		`/[a-z]+\w.[^x]\s\S/`: BinarySources | LFSSources,
		`café`:                BinarySources | LFSSources | LossyFiles | Notebooks,
		`/\p{Han}+/`:          BinarySources | LFSSources | LossyFiles | Notebooks,
		`print("hi")`:         BinarySources | LFSSources | Notebooks,
		`/open\(['"]/`:        BinarySources | LFSSources | Notebooks,
		`/^import/`:           BinarySources | LFSSources | Notebooks | CROnlyFiles,
		`/a\nb/`:              BinarySources | LFSSources | Notebooks | CROnlyFiles,
	} {
		q, err := Parse(source)
		require.NoError(t, err)
		require.Equal(t, want, q.Obstacles(), source)
	}
}
