package lineage

import (
	"context"
	"errors"
	"maps"
)

// maxNesting bounds the inquiries that wait for each other on the stack. A chain of files may be far longer.
const maxNesting = 64

// A walk judges a file, and all that it rests on and that the keeper has no verdict on.
type walk struct {
	*Judge
	verdicts map[FileSource]fileVerdict // so that each file is judged once, even while its run changes
	open     map[FileSource]bool        // those that wait for another's verdict
	nesting  int
}

// A tooDeepError asks for a file to be judged first.
type tooDeepError struct{ file FileSource }

func (e tooDeepError) Error() string { return e.file.Path + " is to be judged first" }

// walkFrom judges a file. What it has found of earlier files is kept even if it fails.
func (j *Judge) walkFrom(ctx context.Context, file FileSource) (v fileVerdict, err error) {
	w := &walk{Judge: j, verdicts: map[FileSource]fileVerdict{}, open: map[FileSource]bool{}}
	for due := []FileSource{file}; len(due) > 0; {
		next := due[len(due)-1]
		delete(w.open, next)
		var deep tooDeepError
		switch v, err = w.judge(ctx, next); {
		case errors.As(err, &deep):
			w.open[next], due = true, append(due, deep.file)
		case err != nil:
			return v, err
		default:
			due = due[:len(due)-1]
		}
	}
	return v, nil
}

func (w *walk) judge(ctx context.Context, file FileSource) (fileVerdict, error) {
	switch v, known := w.verdicts[file]; {
	case known:
		return v, nil
	case w.open[file]: // restored runs could form a circle
		return soundFile, nil
	case w.nesting == maxNesting:
		return v, tooDeepError{file}
	}
	w.open[file], w.nesting = true, w.nesting+1
	defer func() { delete(w.open, file); w.nesting-- }()

	key, _ := file.output()
	q := w.inquire(key.Run)
	v, proven, err := q.byProof(ctx, file)
	if err == nil && !proven {
		q = w.inquire(key.Run)
		v, err = q.judgeFile(ctx, key, file.Checksum)
	}
	if err != nil {
		return v, err
	}
	if !v.Sound && q.purged() {
		if _, kept := q.db.FileMadeOf(v.replacement); !kept {
			v.above, v.replacement, v.incurable = nil, "", true
		}
	}
	v.foreign = q.foreignFiles()
	w.verdicts[file] = q.remember(file, v)
	return w.verdicts[file], nil
}

// inquire begins an inquiry that notes its premises.
func (w *walk) inquire(run uint64) *Inquiry {
	q := w.Inquire(run)
	q.walk, q.premises = w, premises{}
	q.relyOn(question{Topic: aboutRun})
	return q
}

// foreignFiles has the nearest outputs of other runs that the inquiry has met as files, each with its gist.
func (q *Inquiry) foreignFiles() map[FileSource]string {
	foreign := map[FileSource]string{}
	for file, v := range q.Files {
		if key, isOutput := file.output(); isOutput && key.Run != q.run {
			foreign[file] = v.gist()
		} else {
			maps.Copy(foreign, v.foreign)
		}
	}
	return foreign
}
