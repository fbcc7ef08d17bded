package symbols

import "testing"

func TestGoMethod(t *testing.T) {
	text := "package p\n// func no()\nfunc (r *R) Yes() {}\n"
	found := Find(GrammarOf("Go"), []byte(text), nil)
	if len(found) != 1 || text[found[0].Start:found[0].End] != "Yes" {
		t.Fatal(found)
	}
}
