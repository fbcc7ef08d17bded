package width

import (
	"fmt"
	"os"

	"github.com/spur-search/spur/internal/lab/load"
)

func dump(samples []load.Sample) {
	file, err := os.Create(os.Getenv("SPUR_SAMPLES"))
	if err != nil {
		return
	}
	defer file.Close()
	for _, s := range samples {
		fmt.Fprintf(file, "%d,%s,%d,%s\n", s.Due.UnixMicro(), s.Class, s.Wait.Microseconds(), s.Outcome)
	}
}
