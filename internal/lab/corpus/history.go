package corpus

import (
	"fmt"
	"iter"
)

// RevisionMark is on the last line of every file that a later push wrote. In the
// monorepo it is in about MonorepoMarks files only, spread evenly, from revision 0 on.
const (
	RevisionMark  = "revision_mark_of_push"
	MonorepoMarks = 200
)

// pushSizes has a median of 2 files, a mean of 7 and a p99 of 70.
var pushSizes = quantiles{
	{0, 1}, {350_000, 2}, {550_000, 3}, {750_000, 5}, {900_000, 13}, {970_000, 34}, {990_000, 70}, {999_000, 200}, {1_000_000, 600},
}

// touched returns the range of the repository's own tree that a revision writes.
// Where it runs past the tree's end, the push adds files.
func (r *Repo) touched(revision int) (first, count int) {
	if r.isMonorepo() {
		return 0, r.own.files
	}
	s := newStream(r.seed, labelPush, revision)
	return s.below(r.own.files), s.draw(pushSizes)
}

// revised returns what a revision that touches a file makes of it.
func (r *Repo) revised(number, revision int) File {
	file := r.corpus.file(r.own, number)
	s := newStream(r.seed+uint64(revision), labelFile, number)
	file.Blob = Blob{
		Size: s.draw(fileSizes), kind: blobCode, language: r.own.language, key: file.Blob.key + uint64(revision)*golden, seed: s.next(),
		mark: fmt.Sprintf("%s %d to %s, file %d", RevisionMark, revision, r.Name, number),
	}
	if r.isMonorepo() {
		file.Blob.Size = file.Blob.Size * r.corpus.MonorepoFileBytes / meanFileSize
		if number%r.markEvery() != 0 {
			file.Blob.mark = fmt.Sprintf("%d.%d", revision, number) // Even the smallest file is new.
		}
	} else if first, _ := r.touched(revision); number != first && s.percent(10) {
		return File{Path: file.Path, Deleted: true}
	}
	return file
}

func (r *Repo) markEvery() int { return max(1, r.own.files/MonorepoMarks) }

// Change returns the files that a revision from 1 on writes or deletes, and their number.
func (r *Repo) Change(revision int) (iter.Seq[File], int) {
	first, count := r.touched(revision)
	return func(yield func(File) bool) {
		for number := first; number < first+count; number++ {
			if !yield(r.revised(number, revision)) {
				return
			}
		}
	}, count
}

// Find returns the file at a path in a revision, if there is one.
func (r *Repo) Find(path string, revision int) (File, bool) {
	for _, file := range r.extras {
		if file.Path == path {
			return file, true
		}
	}
	number, ok := lastNumber(path)
	if !ok {
		return File{}, false
	}
	if file, ok := r.ownFileAt(number, revision); ok && file.Path == path {
		return file, true
	}
	for _, lib := range r.libraries {
		if len(path) > len(lib.folder) && path[:len(lib.folder)] == lib.folder && number < lib.files {
			file := r.libraryFile(lib, number)
			return file, file.Path == path
		}
	}
	return File{}, false
}

func (r *Repo) ownFileAt(number, revision int) (File, bool) {
	for ; revision > 0; revision-- {
		if first, count := r.touched(revision); first <= number && number < first+count {
			file := r.revised(number, revision)
			return file, !file.Deleted
		}
	}
	if number >= r.own.files {
		return File{}, false
	}
	return r.ownFile(number), true
}

// Marked returns every file that holds RevisionMark at a revision.
func (r *Repo) Marked(revision int) []File {
	var files []File
	if r.isMonorepo() {
		for number := 0; number < r.own.files; number += r.markEvery() {
			files = append(files, r.revised(number, revision))
		}
		return files
	}
	seen := map[int]bool{}
	for ; revision > 0; revision-- {
		first, count := r.touched(revision)
		for number := first; number < first+count; number++ {
			if seen[number] {
				continue
			}
			seen[number] = true
			if file := r.revised(number, revision); !file.Deleted {
				files = append(files, file)
			}
		}
	}
	return files
}
