package symbols

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMethodsAreNotMajor(t *testing.T) {
	for _, c := range []struct {
		grammar        Grammar
		text           string
		major, methods string
	}{
		{Go, "package p\nfunc top() {}\nfunc (t *T) own() {}\ntype I interface {\n\tlisted()\n}\n", "top I", "own listed"},
		{Python, "def top():\n    def nested(): pass\nclass T:\n    def own(self): pass\n", "top T", "nested own"},
		{C, "int top(void) {}\nint T::own() {}\nclass U {\n  void inside() {}\n};\n", "top U", "own inside"},
		{Java, "class T {\n  void own() {}\n  class Inner {}\n}\n", "T Inner", "own"},
		{Rust, "pub fn top() {}\nimpl T {\n    fn own(&self) {}\n}\n", "top", "own"},
		{JavaScript, "(function () {\n  function top() {}\n  class T {\n    own() {}\n  }\n})()\n", "top T", "own"},
		{Shell, "if true; then\n  top() { :; }\nfi\n", "top", ""},
		{Go, "package p\n" + strings.Repeat(" ", 2*longestHead) + "func minified() {}\n", "minified", ""},
	} {
		var major, methods []string
		for _, d := range Find(c.grammar, []byte(c.text), nil) {
			if name := c.text[d.Start:d.End]; d.IsMajor() {
				major = append(major, name)
			} else {
				methods = append(methods, name)
			}
		}
		require.Equal(t, c.major, strings.Join(major, " "), c.text)
		require.Equal(t, c.methods, strings.Join(methods, " "), c.text)
	}
}
