"""A processing program whose output says what it was given."""

import json
import os

import butterfly


def describe(task: butterfly.Task) -> bytes:
    print("A stray line must not reach the output,", flush=True)
    os.write(1, b"and nor must a library's.\n")
    if task.parameters.get("fail") == f"{task.stream}/{task.frame}":
        raise ValueError("this frame is not to my taste")
    if task.parameters.get("show") == "attributes":
        return json.dumps([task.attributes, *(i.attributes for i in task.inputs)]).encode()
    return json.dumps(
        {
            "task": [task.run, task.pass_name, task.stream, task.frame],
            "parameters": task.parameters,
            "data": task.data.decode(),
            "inputs": [[i.stream, i.frame, i.missing or i.read().decode()] for i in task.inputs],
            "files": {name: task.file(name).read_text() for name in task.parameters.get("files", "").split()},
        }
    ).encode()


butterfly.serve(describe)
