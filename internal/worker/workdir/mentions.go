package workdir

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// find and stat can look at a gap without following it. So a program's texts are searched for paths above its dir.

// pathWord is a word that may be a path. Its second part says that a variable follows.
var pathWord = regexp.MustCompile("([\\pL\\pN_./+@~-]+)([$%{`]|\"\\$)?")

// mentionsIn gives the beginnings of the relative paths by which a text may lead above dir. See reach.
func mentionsIn(text string) (mentions []string) {
	if !strings.Contains(text, "..") {
		return nil
	}
	var ups, locals []string
	for _, found := range pathWord.FindAllStringSubmatch(text, -1) {
		word := found[1]
		if i := strings.Index("/"+word+"/", "/../"); i >= 0 {
			word = word[i:] // what comes before may stand for dir, as $PWD does
		}
		switch path := filepath.Clean(word); {
		case filepath.IsAbs(path), path == ".":
		case filepath.IsLocal(path):
			locals = append(locals, path)
		case found[2] != "":
			mentions = append(mentions, word)
		case filepath.Base(path) == "..":
			ups = append(ups, path)
		default:
			mentions = append(mentions, path+"/")
		}
	}
	for _, up := range (reach{}).with(ups...) { // after `cd ..`, any word may be such a path
		for _, path := range (reach{}).with(locals...) {
			mentions = append(mentions, up+"/"+path+"/")
		}
	}
	return mentions
}

// mentioned gives the mentions in the command, in the files that it names, and in the small files of a dir that the
// program names.
func (s *Source) mentioned(v *survey) (mentions []string) {
	files := slices.Clone(s.absolute)
	for path := range s.named {
		if files = append(files, filepath.Join(v.home, path)); !filepath.IsLocal(path) {
			mentions = append(mentions, path+"/")
		}
	}
	if s.path != "" {
		files = slices.AppendSeq(files, maps.Keys(cmp.Or(v.base, v).files))
	}
	for _, path := range files {
		mentions = append(mentions, s.mentionedInFile(path)...)
	}
	return append(mentions, s.inCommand...)
}

type searched struct {
	as       stamp
	mentions []string
}

// mentionedInFile passes over all but small files of text.
func (s *Source) mentionedInFile(path string) []string {
	now := searched{as: settledStamp(path)}
	if last, ok := s.searched.Load(path); ok && last.(searched).as == now.as && now.as.changed != 0 {
		return last.(searched).mentions
	}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 && info.Size() <= maxText {
		if text, _ := os.ReadFile(path); bytes.IndexByte(text, 0) < 0 { // nor could the program read it
			now.mentions = mentionsIn(string(text))
		}
	}
	s.searched.Store(path, now)
	return now.mentions
}

// maxText bounds a file that is taken for a script or its settings.
const maxText = 1 << 20
