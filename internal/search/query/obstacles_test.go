package query

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyObstaclesThatBearOnAQueryCount(t *testing.T) {
	for source, want := range map[string]Obstacles{
		`lang:go path:café`:   0,
		`repo:a/b NOT café`:   0,
		`needle NOT café`:     BinarySources,
		`/[a-z]+\w.[^x]\s\S/`: BinarySources,
		`café`:                BinarySources | LossyFiles | Notebooks,
		`/\p{Han}+/`:          BinarySources | LossyFiles | Notebooks,
		`print("hi")`:         BinarySources | Notebooks,
		`/open\(['"]/`:        BinarySources | Notebooks,
		`/^import/`:           BinarySources | Notebooks | CROnlyFiles,
		`/a\nb/`:              BinarySources | Notebooks | CROnlyFiles,
	} {
		q, err := Parse(source)
		require.NoError(t, err)
		require.Equal(t, want, q.Obstacles(), source)
	}
}
