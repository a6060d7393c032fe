package workdir

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// find and stat can look at a gap without following it. So a program's texts are searched for paths above its dir.

// pathWord is a word that may be a path. Its second part says that a variable follows.
var pathWord = regexp.MustCompile("([\\pL\\pN_./+@~-]+)([$%{`]|\"\\$)?")

// mentionsIn gives the beginnings of the relative paths by which a text may lead above dir.
// One that ends in a slash is a whole name. One that begins with it may end a computed path, as in $top/calib.
func mentionsIn(text string) (mentions []string) {
	var ups, locals []string
	for _, found := range pathWord.FindAllStringSubmatch(text, -1) {
		word := found[1]
		if i := strings.Index("/"+word+"/", "/../"); i >= 0 {
			word = word[i:] // what comes before may stand for dir, as $PWD does
		}
		switch path := filepath.Clean(word); {
		case path != "/" && filepath.Dir(path) == "/":
			mentions = append(mentions, path)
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
	for _, up := range sortedOnce(ups) { // after `cd ..`, any word may be such a path
		for _, path := range sortedOnce(locals) {
			mentions = append(mentions, up+"/"+path+"/")
		}
	}
	return mentions
}

func sortedOnce(texts []string) []string { return slices.Compact(slices.Sorted(slices.Values(texts))) }

// mentioned gives the mentions in the command, in the files that it names, and in some more.
func (s *Source) mentioned(home string, files []string) []string {
	mentions := mentionsIn(strings.Join(s.Words, " "))
	for _, word := range s.Words {
		if word = word[strings.IndexByte(word, '=')+1:]; !filepath.IsAbs(word) {
			word = filepath.Join(home, word)
		}
		files = append(files, word)
	}
	for _, path := range files {
		mentions = append(mentions, s.mentionedInFile(path)...)
	}
	return mentions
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
