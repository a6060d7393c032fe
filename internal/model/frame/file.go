package frame

import (
	"fmt"
	"strings"
)

// FileRun is the run under which stores keep files, such as calibrations. It is above the number
// of any real run, so nobody can open or delete it, and repair looks after its copies like any others.
const FileRun = maxRun + 1

const filePass = "files"

// FileKey names the file with the given checksum, which is of the same kind as an output's.
func FileKey(sum Sum) Key { return Key{Run: FileRun, Pass: filePass, Stream: sum.String()} }

// File reports whether the series is a file's, and so has one member.
func (s Series) File() bool { return s.Run == FileRun && s.Pass == filePass }

// ParsePath is the inverse of Key.String.
func ParsePath(path string) (Key, error) {
	switch p := strings.Split(path, "/"); {
	case len(p) == 2 && p[0] == "files":
		sum, err := ParseSum(p[1])
		return FileKey(sum), err
	case len(p) == 6 && p[0] == "runs" && p[2] == "streams" && p[4] == "frames":
		return ParseKey(p[1], "", p[3], p[5])
	case len(p) == 8 && p[0] == "runs" && p[2] == "passes" && p[3] != "" && p[4] == "streams" && p[6] == "frames":
		return ParseKey(p[1], p[3], p[5], p[7])
	}
	return Key{}, fmt.Errorf("%.200q is neither runs/RUN/passes/PASS/streams/STREAM/frames/FRAME nor files/CHECKSUM", path)
}
