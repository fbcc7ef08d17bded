package mirror_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// withTwoLists mirrors o/a and o/b from the world's list, and o/x, o/y and o/z from the list "other".
func withTwoLists(t *testing.T) *world {
	w := newWorld(t)
	for _, name := range []string{"o/a", "o/b", "o/x", "o/y", "o/z"} {
		w.repo(name, files{"f": name})
	}
	w.list("o/a", "o/b")
	w.home.Write(files{"other": w.url + "/o/x\n" + w.url + "/o/y\n" + w.url + "/o/z\n"})
	w.config.Sources = append(w.config.Sources, w.home.Join("other"))
	w.pass()
	return w
}

func TestEachSourceIsJudgedAlone(t *testing.T) {
	tier.Integration(t)
	for why, spoil := range map[string]func(*world){
		"no such file":              func(w *world) { require.NoError(w.t, os.Remove(w.home.Join("other"))) },
		"holds no git repositories": func(w *world) { w.home.Write(files{"other": ""}) },
		"line 1":                    func(w *world) { w.home.Write(files{"other": "nonsense"}) },
		"--max-delete":              func(w *world) { w.home.Write(files{"other": w.url + "/o/x"}) },
	} {
		t.Run(why, func(t *testing.T) {
			w := withTwoLists(t)
			spoil(w)
			w.repo("o/c", files{"f": "new"})
			w.list("o/a", "o/c")
			require.Error(t, w.once())
			require.Equal(t, []files{nil, {"f": "new"}, {"f": "o/z"}}, []files{w.spur.Files("o/b"), w.spur.Files("o/c"), w.spur.Files("o/z")})
			require.Contains(t, w.spur.Report(w.home.Join("other")).Error, why)
			require.Empty(t, w.spur.Report(w.home.Join("urls")).Error)
		})
	}
}

func TestWhatHasMovedToAListThatFailsIsKept(t *testing.T) {
	tier.Integration(t)
	w := withTwoLists(t)
	w.list("o/a")
	w.home.Write(files{"other": w.url + "/o/x\n" + w.url + "/o/y\n" + w.url + "/o/b\n"})
	w.pass()
	w.home.Write(files{"other": "nonsense"})
	for range 2 {
		require.Error(t, w.once())
		require.Equal(t, files{"f": "o/b"}, w.spur.Files("o/b"))
	}
}

func TestADamagedRecordStopsOnlyItsSourceAndKeepsNothingPublic(t *testing.T) {
	w := newWorld(t)
	w.config.Public, w.config.Sources = true, []string{w.url + "/o/a"}
	w.repo("o/a", files{"f": "a"})
	w.pass()
	w.editRecords(func(fields map[string]any) { fields["format"] = "damaged" })

	w.closeHost()
	w.config.Sources = append(w.config.Sources, "file://"+w.repo("o/b", files{"f": "b"}).Path)
	require.Error(t, w.once())
	require.False(t, w.isPublic("o/a"))
	require.Equal(t, files{"f": "b"}, w.spur.Files("o/b"))
}
