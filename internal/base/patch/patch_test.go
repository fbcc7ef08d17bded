package patch

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeys(t *testing.T) {
	mainline, side := Commit{ID: "9f2c", Place: 26}, Commit{ID: "z.", Place: 1 << 31, Side: true}
	require.Equal(t, "0000001am9f2c/src/a.go", string(mainline.Key([]byte("src/a.go"))))
	require.Equal(t, "80000000sz./z", string(side.Key([]byte("z"))))
	require.Equal(t, "z9f2c/0000001a", string(mainline.Mark()))
	for _, commit := range []Commit{mainline, side} {
		key := commit.Key([]byte("z/\xff"))
		require.Equal(t, commit, CommitOf(key))
		require.Equal(t, "z/\xff", string(Path(key)))
		require.Equal(t, []bool{false, !commit.Side}, []bool{IsMark(key), IsMainline(key)})
	}
	mark := Commit{ID: "1234567m", Place: 3}.Mark()
	require.Equal(t, Commit{ID: "1234567m", Place: 3}, CommitOf(mark))
	require.Equal(t, []bool{true, false}, []bool{IsMark(mark), IsMainline(mark)})
}

func TestCheck(t *testing.T) {
	for text, isValid := range map[string]bool{
		"":                              true,
		"@@ -0,0 +1,2 @@\n+a\n+\n":      true,
		"@@ -3 +2,0 @@\n-@@ -1 +1 @@\n": true,
		"@@ -1 +1 @@\n-a\n+b\n@@ -5 +5 @@\n-c\n+d\n": true,
		"+a\n":                          false,
		"@@ -0,0 +1 @@\n+a":             false,
		"@@ -0,0 +1 @@\n+a\x00\n":       false,
		"@@ -0,0 +1 @@\n+a\n+b\n":       false,
		"@@ -0,0 +1,2 @@\n+a\n":         false,
		"@@ -1 +1 @@\n+a\n-b\n":         false,
		"@@ -1 +1 @@ func f\n-a\n+b\n":  false,
		"@@ -0 +1 @@\n-a\n+b\n":         false,
		"@@ -1,2 +1,2 @@\n a\n-b\n+c\n": false,
		"@@ -0,0 +9999999999 @@\n+a\n":  false,
		"\n":                            false,
	} {
		require.Equal(t, isValid, Check([]byte(text)) == nil, "%q", text)
	}
}

func TestNumbers(t *testing.T) {
	var numbers Numbers
	var got []uint32
	for line := range bytes.Lines([]byte("@@ -12,2 +14 @@\n-a\n-b\n+c\n@@ -20,0 +22,2 @@\n+d\n+e\n")) {
		got = append(got, numbers.Pass(line))
	}
	require.Equal(t, []uint32{0, 12, 13, 14, 0, 22, 23}, got)
}
