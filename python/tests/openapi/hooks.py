import json
import re

import schemathesis

from butterfly.client import NAME


@schemathesis.deserializer("application/jsonl")
def read_lines(_, response):
    return [json.loads(line) for line in response.content.splitlines() if line]


@schemathesis.hook
def before_call(_, case, __):
    """Aims requests so that they neither wait nor undo each other. What is malformed stays as it is.

    Run 1 is complete, and stays so. Run 2 is open, and has the pass `fuzzed`. Run 3 is there to be deleted, and run 4 to be ended.
    """
    names, operation = case.path_parameters, case.operation.definition.raw["operationId"]
    if operation == "listEvents" and str(case.query.get("follow")).lower() == "true":
        case.query["follow"] = "false"  # it would never end
    if re.fullmatch("[0-9]+", str(names.get("run"))) and int(names["run"]) < 2**53:
        if operation == "listResults" and "follow" in case.query:
            names["run"] = 1  # following any other would never end
        elif operation in ("deleteRun", "undeleteRun"):
            names["run"] = 3
        elif case.method != "GET" and "pass" in names:
            names["run"] = 2  # a keeper waits for seconds to hear of a run or a pass, before it refuses to change it
            if case.method == "POST" and re.fullmatch(NAME, str(names["pass"])):
                names["pass"] = "fuzzed"
        elif case.method != "GET" and (operation == "endRun" or int(names["run"]) in (1, 2, 3)):
            names["run"] = 4


@schemathesis.hook
def filter_case(_, case):
    """The description says once, and not in every schema, that a request's key whose value is null counts as absent."""
    return not (isinstance(case.body, dict) and None in case.body.values())
