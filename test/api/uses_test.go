//go:build integration

package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestUses(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"only code uses a name":            onlyCodeUsesAName,
		"a name may begin with its sign":   aNameMayBeginWithItsSign,
		"uses go before other lines":       usesGoBeforeOtherLines,
		"a workflow's uses: is still text": usesInAWorkflow,
	})
}

func onlyCodeUsesAName(w *world) {
	w.push("r", files{
		"cart.go":  "// Total adds up.\nfunc Total() int {\n\treturn Total() // Total\n}\n",
		"till.go":  "var a = `\nTotal`\nvar b = total(Totals)\n",
		"only.go":  "func Total() {}\n",
		"bill.py":  "'''Total'''\nprint(f'Total: {cart.Total()}')\ncafe\u0301 = cafe\u0301()\n",
		"order.rb": "def save!; end\nsave!\nsave\n",
		"notes.md": "Total\n",
		"log.sh":   "log::info() { :; }\nlog::info a\n",
	})
	w.finds("repo:@/r uses:Total", "r/cart.go:3", "r/bill.py:2")
	w.finds("repo:@/r uses:total case:no", "r/till.go:3")
	w.finds("repo:@/r uses:Total -lang:go", "r/bill.py:2")
	w.finds("repo:@/r uses:Total symbol:Total", "r/cart.go:2,3")
	w.finds("repo:@/r symbol:Total -uses:Total", "r/only.go:1")
	w.finds("repo:@/r (uses:Totals OR uses:save!)", "r/till.go:3", "r/order.rb:2")
	w.finds("repo:@/r uses:save", "r/order.rb:3")
	w.finds("repo:@/r uses:caf\u00e9", "r/bill.py:3")
	w.finds(`repo:@/r uses:"log::info"`, "r/log.sh:2")
	line := w.only("repo:@/r uses:Total lang:go").Lines[0]
	require.Equal(w, [][2]int{{8, 13}}, line.Ranges)
	require.False(w, line.Definition)
}

func aNameMayBeginWithItsSign(w *world) {
	w.push("r", files{
		"a.js":  "class A {\n#tick() {}\nf() { this.#tick(); }\ntick() { this.tick(); }\n}\n",
		"a.cpp": "struct Pool {\n~Pool() {}\n};\nvoid f(Pool *p) {\np->~Pool(); }\n",
		"a.rs":  "fn r#type() {}\nfn f() { r#type() }\ntype A = B;\n",
	})
	w.finds("repo:@/r symbol:#tick", "r/a.js:2")
	w.finds("repo:@/r symbol:A.#tick", "r/a.js:2,4")
	w.finds(`repo:@/r uses:"#tick"`, "r/a.js:3")
	w.finds("repo:@/r uses:tick", "r/a.js:3,4")
	w.finds("repo:@/r symbol:~Pool", "r/a.cpp:2")
	w.finds("repo:@/r uses:~Pool", "r/a.cpp:5")
	w.finds("repo:@/r symbol:r#type", "r/a.rs:1")
	w.finds(`repo:@/r uses:"r#type"`, "r/a.rs:2")
}

func usesGoBeforeOtherLines(w *world) {
	w.push("r", files{"a.js": strings.Repeat("// retry\n", 5) + "send()\n// retry\nsend()\n"})
	require.Equal(w, []int{1, 6, 8}, w.lineNumbers(contract.Search{Query: "uses:send retry repo:@/r", MaxLines: 3}))
}

func usesInAWorkflow(w *world) {
	w.push("r", files{"ci.yml": "- uses: actions/checkout\n"})
	w.finds("repo:@/r uses: actions/checkout", "r/ci.yml:1")
}
