package pushtest

import "strconv"

// awkwardRefs mean something to a shell, a URL, HTML, a spreadsheet, a glob or git itself. Some differ only in their kind or case.
var awkwardRefs = []string{
	"refs/heads/both", "refs/tags/both", "refs/heads/Both", "refs/tags/main", "refs/heads/refs/tags/both",
	"refs/tags/@shop/core@2.0", "refs/heads/-x", "refs/heads/a{b,c}", "refs/tags/é#%41&+=1\u3000x", "refs/heads/\"<b>'$(x)`;|",
}

// MakeAwkwardRefs adds refs of every odd name and kind to a repository that is on the branch main, and returns
// the commit of each that stands for one. Each of those has a file "which" of its own, with the word "needle".
func (d Dir) MakeAwkwardRefs() map[string]string {
	d.t.Helper()
	commits := map[string]string{}
	commitFor := func(ref string) string {
		commits[ref] = d.Commit(Files{"which": "needle " + strconv.Itoa(len(commits)) + "\n"})
		return commits[ref]
	}
	d.Git("switch", "--detach")
	d.Git("tag", "--message=A tag", "annotated", commitFor("refs/tags/annotated"))
	d.Git("tag", "--message=A tag", "nested", commitFor("refs/tags/nested"))
	for range 2 {
		d.Git("tag", "--force", "--message=A tag of a tag", "nested", "nested")
	}
	d.Git("tag", "--message=A tag of a tree", "tree", "HEAD^{tree}")
	d.Git("tag", "blob", "HEAD:which")
	for _, ref := range awkwardRefs {
		d.Git("update-ref", ref, commitFor(ref))
	}
	d.Git("switch", "main")
	return commits
}
