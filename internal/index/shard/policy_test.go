package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergesWaitLongerForLessGain(t *testing.T) {
	const kb, mb, gb, day = 1 << 10, 1 << 20, 1 << 30, 24 * time.Hour
	files := func(age time.Duration, sizes ...int64) (parts []weight) {
		for _, size := range sizes {
			parts = append(parts, weight{size: size, age: age, mapped: true})
		}
		return parts
	}
	for name, c := range map[string]struct {
		parts []weight
		quiet time.Duration
		from  int
	}{
		"a load waits for a wide merge":        {files(0, gb, 8*mb, 8*mb, 8*mb), 0, 4},
		"a load merges its like-sized parts":   {files(0, gb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb), 0, 1},
		"after a load, all becomes one":        {files(0, 200*mb, 8*mb, 8*mb), 5 * time.Second, 0},
		"a small push leaves a large part":     {files(day, 200*mb, 8*kb), day, 2},
		"a busy shard merges for a quarter":    {files(time.Hour, 10*gb, 400*mb, 100*mb), 0, 1},
		"an idle shard empties its memory":     {[]weight{{size: kb}}, 2 * time.Second, 0},
		"one dead byte waits in a large part":  {[]weight{{size: 10 * gb, dead: 1, age: day, mapped: true}}, day, 1},
		"one dead byte goes in the end":        {[]weight{{size: 10 * gb, dead: 1, age: 3 * day, mapped: true}}, 0, 0},
		"misplaced docs are put back in order": {[]weight{{size: mb, misplaced: mb, age: time.Minute, mapped: true}}, 0, 0},
	} {
		require.Equal(t, c.from, chooseSuffix(c.parts, c.quiet), name)
	}
}
