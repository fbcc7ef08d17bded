package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFunctionGoesBeforeTheMethodsOfItsName(t *testing.T) {
	files := map[string]string{"api.py": "def integrate(f):\n    pass\n"}
	for i := range 200 {
		files[fmt.Sprintf("kind%d.py", i)] = fmt.Sprintf("class Kind%d:\n    def integrate(self):\n        pass\n", i)
	}
	w := newWorld(t, 1)
	w.push(1, files)
	for _, source := range []string{"integrate", "symbol:integrate", "Integrate"} {
		found := w.find(source, admin)
		require.Len(t, found, len(files), source)
		require.Equal(t, "1:api.py", found[0], source)
	}
}
