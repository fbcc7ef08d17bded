package forge

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAHostsTopicsAreWrittenAsSpurs(t *testing.T) {
	onHost := []string{"Machine Learning", "node.js", "node-js", "c++", "c", "a,b", "支付", ""}
	require.Equal(t, []string{"a-b", "c", "c--", "machine-learning", "node-js"}, TopicsOf(onHost).List())
	require.Equal(t, []string{}, TopicsOf(nil).List())
	for i := range api.MaxTopics {
		onHost = append(onHost, fmt.Sprint("t", i))
	}
	require.Len(t, TopicsOf(onHost).List(), api.MaxTopics)
}
