package disk

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/base/wait"
)

// The process's cache takes nearly all the memory that nothing else uses, and gives it back when
// something does. The kernel's cache is left with little, so few pages are held twice, and
// merges and scrubs, which go only through the kernel's, have nothing there to push out.
const (
	// leastCache is taken without asking.
	leastCache = 32 << 20
	// assumedCache is an eighth of a small machine, for a system that doesn't say what is spare.
	assumedCache = 512 << 20
	// The reserve is for the heap's growth between two looks at the memory, and for the kernel's
	// reads and writes. It is one part in reserveShare of the memory, and at least leastReserve.
	leastReserve, reserveShare = 160 << 20, 20
	// A cache may grow to cachePerSpare times the memory that is still free beyond the reserve. All
	// processes on a machine see the same free memory. So when it runs short the largest cache shrinks
	// first, and busy processes end up with caches of the same size.
	cachePerSpare = 16
	// A look at the memory reads several files, and takes up to a millisecond. So while much is spare, the next
	// waits for as long as a program that takes fastestGrowth bytes a second would need to reach the reserve.
	soonestFit, latestFit = 200 * time.Millisecond, 2 * time.Second
	fastestGrowth         = 2 << 30
)

// cacheLimit is zero unless LimitCache has set it.
var cacheLimit int64

// LimitCache keeps the process's cache within so many bytes, however much seems spare. Zero
// sets no limit. Call it before Local.
func LimitCache(bytes int64) { cacheLimit = bytes }

func defaultCache() *Cache {
	memory, known := headroom.ReadMemory()
	if !known {
		return measured(NewCache(cmp.Or(cacheLimit, assumedCache)))
	}
	return measured(fittedCache(memory, cacheLimit))
}

func fittedCache(memory headroom.Memory, limit int64) *Cache {
	c := NewCache(min(memory.Limit, cmp.Or(limit, memory.Limit)))
	c.Resize(fittingSize(0, memory))
	return c
}

// KeepCacheFitted sizes the process's cache as memory is taken and freed, until ctx ends.
func KeepCacheFitted(ctx context.Context) {
	c := Local().Cache
	pause := soonestFit
	for wait.Sleep(ctx, pause) {
		if c.Size() > leastCache/2 {
			pause = nextFit(fitCache(c, 0))
		}
	}
}

func nextFit(memory headroom.Memory) time.Duration {
	seconds := float64(memory.Spare-reserveOf(memory)) / fastestGrowth
	return min(max(soonestFit, time.Duration(seconds*float64(time.Second))), latestFit)
}

func measured(c *Cache) *Cache {
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_shard_cache_bytes", Help: "Memory that holds checked pages of posting lists and text.",
	}, func() float64 { return float64(c.Size()) })
	return c
}

// fitCache sizes a cache for the memory that will be spare once so many more bytes are taken, and returns that.
func fitCache(c *Cache, taking int64) headroom.Memory {
	memory, known := headroom.ReadMemory()
	if known {
		memory.Spare -= taking
		c.Resize(fittingSize(c.Size(), memory))
	}
	return memory
}

func reserveOf(memory headroom.Memory) int64 { return max(leastReserve, memory.Limit/reserveShare) }

// fittingSize returns the size at which a cache would be cachePerSpare times what is left.
func fittingSize(now int64, memory headroom.Memory) int64 {
	return max(leastCache, (now+memory.Spare-reserveOf(memory))/(cachePerSpare+1)*cachePerSpare)
}
