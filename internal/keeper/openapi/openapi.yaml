openapi: 3.1.0
info:
  title: Butterfly
  version: "1"
  description: |
    Frames are sent to their stream's buffer. All else is asked of any keeper, at either site. The connection file has the addresses.

    Every request is safe to repeat. After no answer or a 5xx, ask the site's other keepers, and then the other site.
    A request that was given up may still arrive. The header Butterfly-Version keeps it from undoing a later command: see that parameter.
    A 404 stands only when every keeper that answers has said it. Answers may gain keys. A request with an unknown key is refused, and a key that is null counts as absent.

    A keeper that is cut off, or cannot reach the ledger's majority, may be behind. Its answers about runs, catalogs, frames, bundles, passes and results
    then have the header Butterfly-Behind, which says why. Such an answer may be short or out of date: ask another keeper, and otherwise do not take it for the whole.
    In place of such a listing of runs, frames, bundles or results, a request gets 503 unless it has Butterfly-Accept-Doubt: true.
    A keeper confirms each of these answers with other machines first, but a catalog only if the request has Cache-Control: no-cache.
    A followed listing that began without the header breaks off when its keeper falls behind.

    Keepers also show the paths of frames and outputs as a read-only WebDAV tree (RFC 4918), which is not described here.
servers: [{url: /, description: This keeper}]
security: [{token: []}]

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A static token of the cluster or a WLCG token. Each operation names the scope that it needs.}

  parameters:
    run: {name: run, in: path, required: true, schema: {$ref: "#/components/schemas/RunNumber"}, example: 1}
    pass: {name: pass, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: prompt}
    stream: {name: stream, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: s000}
    frame: {name: frame, in: path, required: true, schema: {$ref: "#/components/schemas/FrameNumber"}, example: 0}
    local: {name: local, in: query, schema: {type: boolean}, description: "Serve this site's own copy, or answer 404"}
    passes: {name: passes, in: query, schema: {type: boolean, default: true}, description: "If false the passes are left out, and the answer does not need the ledger"}
    connected: {name: connected, in: query, schema: {type: boolean}, description: "If this keeper is cut off from the other locations, refuse: a change with 503, and a read with 412"}
    version:
      name: Butterfly-Version
      in: header
      schema: {type: string, pattern: "^(ask|[0-9]{1,19})$"}
      description: >-
        Send `ask` first. Unless there is nothing to change, the answer is 409 with a number in the same header. Send that number with every attempt at the command.
        An attempt that comes after a later command then changes nothing, and is 409 if it would have. Without the header, a request gets 503 if a command came since its connection was last answered. Otherwise it is carried out.
        But it gets 428 if it may be the late copy of a command that was overruled: a pause, resumption, reopening, deletion, undeletion, pin or tag after two such commands, a purge after an earlier deletion was undone or replaced, an extent that was corrected, an end with a length that was withdrawn, or revoking the successor of a revoked credential.
    range: {name: Range, in: header, schema: {type: string}, example: bytes=0-3, description: One byte range or several}

  headers:
    Checksum: {required: true, schema: {$ref: "#/components/schemas/Checksum"}, description: "Of all the bytes, also in the answer to a range"}
    Attributes: {schema: {type: string}, description: "A frame's attributes, exactly as they were sent. It is absent if there are none"}

  responses:
    Malformed: {description: The request is malformed, content: &problem {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}}
    NoToken: {description: "The token is absent, unknown, expired or revoked", content: *problem}
    OutOfScope: {description: The token does not allow this, content: *problem}
    NotFound: {description: "This node knows of no such run, pass, stream or frame", content: *problem}
    Conflict: {description: It contradicts what was done before. The detail says what to do, content: *problem}
    Gone: {description: "The run was deleted, or the bytes were destroyed", content: *problem}
    FileNotReady: {description: "The pass of a RUN:PASS or last:PASS is not complete, or its result awaits a redo", content: *problem}
    VersionNeeded: {description: "It would undo a command, and so must name a version. The header Butterfly-Version has it", content: *problem}
    TooLarge: {description: "The body is too large, or defines a pass that would cost the keepers too much", content: *problem}
    OverLimit:
      description: The token is over its limit at this node. Ask the same node again later
      headers: {Retry-After: {required: true, schema: {type: integer}, description: In seconds}}
      content: *problem
    Unavailable: {description: This node cannot answer now. Ask another, content: *problem}
    Run: {description: The run as it now stands, content: {application/json: {schema: {$ref: "#/components/schemas/Run"}}}}
    Pass: {description: The pass as it now stands, content: {application/json: {schema: {$ref: "#/components/schemas/Pass"}}}}
    Text: {description: Plain text, content: {text/plain: {schema: {type: string}}}}

  x-answers: # sets of answers, for the operations below to share
    - &refusals
      "400": {$ref: "#/components/responses/Malformed"}
      "401": {$ref: "#/components/responses/NoToken"}
      "403": {$ref: "#/components/responses/OutOfScope"}
      "429": {$ref: "#/components/responses/OverLimit"}
      "503": {$ref: "#/components/responses/Unavailable"}
    - &ofRun
      <<: *refusals
      "404": {$ref: "#/components/responses/NotFound"}
      "410": {$ref: "#/components/responses/Gone"}
    - &ofChange
      <<: *ofRun
      "409": {$ref: "#/components/responses/Conflict"}
      "413": {$ref: "#/components/responses/TooLarge"}
      "424": {$ref: "#/components/responses/FileNotReady"}
      "428": {$ref: "#/components/responses/VersionNeeded"}
    - &ofRunChange {<<: *ofChange, "200": {$ref: "#/components/responses/Run"}}
    - &ofPassChange {<<: *ofChange, "200": {$ref: "#/components/responses/Pass"}}
    - &ofRead
      <<: *ofRun
      "412": {description: "The keeper is cut off, and the request has `connected`", content: *problem}
      "307": &toStore
        description: Go to a store. Its address is good for a minute, and needs no token. The answers 200, 206 and 416 are the store's
        headers: {Location: {required: true, schema: {type: string}}}
      "200":
        description: The bytes. A store verifies each block before it sends it, and breaks the answer off if it finds no good copy
        headers:
          Butterfly-Checksum: {$ref: "#/components/headers/Checksum"}
          Butterfly-Attributes: {$ref: "#/components/headers/Attributes"}
          Digest: {required: true, schema: {type: string, pattern: "^adler32=[0-9a-f]{8}$"}}
        content: {application/octet-stream: {}}
      "206":
        description: The ranges that were asked for
        headers: {Butterfly-Checksum: {$ref: "#/components/headers/Checksum"}, Butterfly-Attributes: {$ref: "#/components/headers/Attributes"}}
        content: {application/octet-stream: {}, multipart/byteranges: {}}
      "416": &badRange {description: The range is malformed or beyond the end, content: *problem}

  schemas:
    RunNumber: {type: integer, minimum: 0, maximum: 9007199254740991}
    FrameNumber: {type: integer, minimum: 0, maximum: 4294967294, description: Frames count from 0 in each run and stream}
    FrameCount: {type: integer, minimum: 0, maximum: 4294967295}
    Count: {type: integer, minimum: 0}
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$"}
    Time: {type: string, format: date-time}
    Duration: {type: string, pattern: "^([-+]?(0|([0-9]*\\.?[0-9]*(ns|us|µs|μs|ms|s|m|h))+))?$", description: "As in Go: 30s, 1.5s or 1m30s", examples: [1s]}
    Attributes: {type: object, additionalProperties: {type: string}, description: "What a frame's sender said about it, such as its `name` and its detector's `time`. They may be any text"}
    Checksum: {type: string, pattern: "^[0-9a-f]{32}$", description: "A frame's XXH3-128, as `xxhsum -H2` prints it, or the first half of an output's SHA-256"}
    Adler32: {type: string, pattern: "^[0-9a-f]{8}$"}
    FrameState: {enum: [unknown, buffered, held, saved, lost, not_in_run], description: Only a frame that is saved would survive the loss of a site. One that is not_in_run should not exist since its stream had no part in the run then}
    Ranges: {type: array, items: {$ref: "#/components/schemas/Range"}}
    Parameters:
      type: object
      description: For the program. At most 64 KiB in all, under 2000 names
      propertyNames: {$ref: "#/components/schemas/Name"}
      additionalProperties: {type: string}
    Files:
      type: object
      description: Paths below /v1/ of outputs or uploaded files, which the token must be allowed to read. RUN:PASS stands for the one output of that pass, and last:PASS for the same in the run that was opened before. A prompt pass may have newest:PASS, its newest whole output. The program finds each at $BUTTERFLY_FILE_NAME
      propertyNames: {$ref: "#/components/schemas/Name"}
      additionalProperties: {type: string}
    Groups:
      type: object
      description: "Lists of streams, in which * matches as in a shell. A task is one group over one span. By default each stream is a group"
      additionalProperties: {type: array, items: {type: string}}
    Span: {$ref: "#/components/schemas/FrameCount", description: "The frames of each stream in a task, from a multiple of this on. It is 1 by default, and 0 is the whole run"}

    Problem:
      type: object
      description: A problem document of RFC 9457
      required: [title, status, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: "For a person: what is wrong, and often what to do"}

    Range:
      type: object
      description: "{from: 4, to: 7} is the frames 4, 5 and 6"
      additionalProperties: false
      required: [to]
      properties:
        from: {$ref: "#/components/schemas/FrameNumber", default: 0}
        to: {$ref: "#/components/schemas/FrameCount"}

    RunSpec:
      type: object
      additionalProperties: false
      required: [period]
      examples: [{period: 1s}]
      properties:
        period: {$ref: "#/components/schemas/Duration", description: The time between a stream's frames}
        streams: {type: array, minItems: 1, items: {type: string}, description: "The run's streams, in which * matches as in a shell. By default all. Frames of any other are kept too"}
        program: {type: string, description: This and the keys below are the prompt pass's}
        parameters: {$ref: "#/components/schemas/Parameters"}
        files: {$ref: "#/components/schemas/Files"}
        groups: {$ref: "#/components/schemas/Groups"}
        span: {$ref: "#/components/schemas/Span"}
        input: {const: "", description: The prompt pass always reads the raw frames}
        exact: {type: boolean, description: Take none of the keys that are left out from the cluster file. A restore sets it}
        file_sources:
          type: object
          description: "Which output each file was, when a restore gives them as files/CHECKSUM. If its result still has those bytes, the pass names that output"
          additionalProperties: {type: string}

    Newest:
      type: object
      description: It is ignored in a request
      properties:
        pass: {type: string}
        rolling: {type: boolean, description: The run's own outputs serve its later frames}
        note: {type: string, description: Why the run did not begin with the output of the run before}

    Extent:
      type: object
      additionalProperties: false
      minProperties: 1
      properties:
        from: {$ref: "#/components/schemas/FrameCount", description: The stream's first frame in the run}
        to: {$ref: "#/components/schemas/FrameCount", description: One more than its last}
        force: {type: boolean, description: "Only for run control. The frames that have been offered outside were misnumbered: they stay in the run, but do not widen the extent"}

    RunEnd:
      type: object
      additionalProperties: false
      required: [frames]
      properties:
        frames: {$ref: "#/components/schemas/FrameCount", description: The length of every stream that has no end of its own}
        check: {type: boolean, description: "Refuse a length that is not that of the longest stream. If it is, correct an earlier end"}
        force: {type: boolean, description: Take the length whatever has been seen. Frames that never arrive are recorded as lost}

    Recall:
      type: object
      required: [site, missing, unreadable]
      properties:
        site: {type: string}
        missing: {type: integer, description: The archived frames that this site's stores lack}
        unreadable: {type: integer, description: Those that the other site's lack too}
        problem: {type: string, description: Why the last try failed}
        waiting: {type: string, description: What a recall that has not failed is waiting for}

    ArchiveCheck:
      type: object
      required: [site, intact, problems]
      properties:
        site: {type: string}
        intact: {type: object, additionalProperties: {$ref: "#/components/schemas/Ranges"}, description: By stream}
        problems: {type: object, additionalProperties: {type: string}, description: By stream}
        outputs_problem: {type: string, description: Why the run's archived outputs were neither found nor copied again}

    Run:
      type: object
      required: [run, ended, settled, known, saved, held, buffered, lost, owed, owed_bytes, passes]
      properties:
        run: {$ref: "#/components/schemas/RunNumber"}
        period: {type: string}
        opened: {$ref: "#/components/schemas/Time"}
        live: {type: boolean, description: "The detector is taking this run, or else took it last"}
        ended: {type: boolean}
        frames: {$ref: "#/components/schemas/FrameCount", description: "The length of each stream, once the run has ended"}
        settled: {type: boolean, description: "The run has ended, and every frame is saved or lost"}
        deleted: {$ref: "#/components/schemas/Time"}
        archived: {type: object, additionalProperties: {type: integer}, description: The frames in each site's own archive}
        evicted: {type: object, additionalProperties: {type: integer}, description: Those of them that the site has dropped from its stores}
        removed: {type: integer, description: "The frames that a purge took, if the archives were found to have them"}
        vanished: {type: integer, description: "The archived frames that no store has, and no archive does any more. They are lost or unknown"}
        pinned: {type: boolean}
        tags: {type: array, items: {$ref: "#/components/schemas/Name"}}
        grace_s: {type: number, description: For about how much longer the deletion can be undone}
        purge_waits: {type: string, description: "What keeps a deleted run from being purged, besides its grace"}
        purged: {type: boolean, description: It can no longer be undone}
        archive: {type: string, description: "Of a deleted run, whether the archive was checked or the check was skipped, and by whom"}
        late: {$ref: "#/components/schemas/Count", description: "Frames that the deletion did not see, which are kept"}
        late_frames: {type: object, additionalProperties: {type: string}, description: "Those frames by stream, in the form 0-4,9"}
        known: {$ref: "#/components/schemas/Count", description: The frames that should exist. The next four count them by state}
        saved: {$ref: "#/components/schemas/Count"}
        held: {$ref: "#/components/schemas/Count"}
        buffered: {$ref: "#/components/schemas/Count"}
        lost: {$ref: "#/components/schemas/Count"}
        destroyed: {$ref: "#/components/schemas/Count", description: Those of the lost frames that had been saved}
        beyond_end: {$ref: "#/components/schemas/Count", description: See the catalog}
        lost_beyond_end: {$ref: "#/components/schemas/Count", description: See the catalog}
        late_results: {$ref: "#/components/schemas/Count", description: The prompt results that were committed after their deadline}
        rejected: {$ref: "#/components/schemas/Count", description: See the catalog}
        owed: {type: object, additionalProperties: {type: integer}, description: "For each site, the frames that exist and that it does not have"}
        owed_bytes: {type: object, additionalProperties: {type: integer}}
        passes: {type: array, items: {$ref: "#/components/schemas/Pass"}}
        queued: {type: boolean, description: "An opening or an end is waiting for the ledger, and is shown as if it had been taken"}
        overruled_ends: {type: array, items: {$ref: "#/components/schemas/FrameCount"}, description: Lengths that lost to a longer end or to a reopening. Ending the run again clears them}
        passes_stale: {type: boolean, description: "The passes were left out, or the keeper is not following the ledger, and so may lack passes and results"}

    Catalog:
      type: object
      required: [site, run, as_of, ended, settled, streams]
      properties:
        site: {$ref: "#/components/schemas/Name"}
        run: {$ref: "#/components/schemas/RunNumber"}
        as_of: {$ref: "#/components/schemas/Time", description: When the site last heard from the node that has been silent for longest}
        ended: {type: boolean}
        settled: {type: boolean}
        streams: {type: array, items: {$ref: "#/components/schemas/StreamCatalog"}}
        awaited: {type: string, description: "A machine that has yet to say if it has more frames of the ended run: of a stream that the run left out, or outside a stream's extent"}

    StreamCatalog:
      type: object
      required: [stream, known, saved_prefix, settled_prefix, unsaved, missing]
      properties:
        stream: {$ref: "#/components/schemas/Name"}
        known: {$ref: "#/components/schemas/FrameCount", description: "The frames below it should exist, as far as the site has heard"}
        saved_prefix: {$ref: "#/components/schemas/FrameCount", description: The first frame that is not saved}
        settled_prefix: {$ref: "#/components/schemas/FrameCount", description: The first frame that is neither saved nor lost}
        unsaved: {type: array, items: {$ref: "#/components/schemas/Gap"}, description: Every frame below `known` that is not known to be saved}
        missing: {type: array, items: {$ref: "#/components/schemas/Gap"}, description: Every frame below `known` of which this site has no good copy}
        conflicts: {$ref: "#/components/schemas/Ranges", description: Frames under whose name different bytes were sent. All are kept}
        beyond_end: {$ref: "#/components/schemas/Ranges", description: "Frames past the run's end. They are kept, but not counted or processed"}
        lost_beyond_end: {type: array, items: {$ref: "#/components/schemas/Gap"}, description: "The loss records of frames that were sent past the run's end, and were refused or destroyed"}
        rejected: {$ref: "#/components/schemas/Ranges", description: Frames under whose name other bytes were sent after the end. Those were not kept}

    Gap:
      type: object
      required: [from, to]
      properties:
        from: {$ref: "#/components/schemas/FrameNumber"}
        to: {$ref: "#/components/schemas/FrameCount"}
        state: {$ref: "#/components/schemas/FrameState"}
        reason: {type: string, description: "Why they were lost. Under `missing` it is archived, at_other_site, in_buffer, lost, not_in_run or unknown"}
        lost_at: {$ref: "#/components/schemas/Time"}

    Rereading:
      type: object
      required: [sound, corrupt, next]
      properties:
        sound: {type: array, items: {$ref: "#/components/schemas/Checked"}}
        corrupt: {type: array, items: {$ref: "#/components/schemas/Checked"}}
        next: {$ref: "#/components/schemas/Count", description: "The following page, or 0 after the last"}
    Checked:
      type: object
      required: [frame, size, checksum]
      properties:
        frame: {$ref: "#/components/schemas/FrameNumber"}
        size: {$ref: "#/components/schemas/Count"}
        checksum: {$ref: "#/components/schemas/Checksum"}
    Frame:
      type: object
      required: [frame, size, checksum, adler32]
      properties:
        frame: {$ref: "#/components/schemas/FrameNumber"}
        size: {$ref: "#/components/schemas/Count"}
        checksum: {$ref: "#/components/schemas/Checksum"}
        adler32: {$ref: "#/components/schemas/Adler32"}
        closed: {$ref: "#/components/schemas/Time", description: When it reached its buffer}
        conflict: {type: boolean, description: "Other bytes were sent under this name too, and may have come first"}
        attributes: {$ref: "#/components/schemas/Attributes"}

    PassSpec:
      type: object
      additionalProperties: false
      examples: [{parameters: {gain: "2"}, streams: [s000], frames: [{from: 0, to: 2}], span: 2}]
      properties: &passKeys
        program: {type: string, default: prompt, description: One of the cluster file's programs}
        parameters: {$ref: "#/components/schemas/Parameters"}
        files: {$ref: "#/components/schemas/Files"}
        groups: {$ref: "#/components/schemas/Groups"}
        span: {$ref: "#/components/schemas/Span"}
        input: {type: string, description: "Another pass of the run, whose outputs are read in place of the frames. Its groups are then the streams"}
        newest: {type: object, additionalProperties: {$ref: "#/components/schemas/Newest"}, description: "The files that were given as newest:PASS. The cluster fills this in"}
        file_checksums: {type: object, additionalProperties: {type: string}, description: The cluster fills these in. Each file is then also at files/CHECKSUM}
        redoes: {type: string, description: "Another pass of the run, whose program, build and parameters this one takes, and whose lost outputs it replaces"}
        distrusts: {type: string, description: "In an admin's redo, a worker or a job. Its results among those that are redone are incomplete from then on, unless another attempt has the same outcome"}
        streams: {type: array, items: {type: string}, description: "Only these streams or groups. * matches as in a shell, when the pass begins"}
        every: {type: integer, minimum: 1, maximum: 4294967295, description: "Only those of `frames`, or of an ended run's, whose numbers are multiples of this. The pass lists them as its `frames`. Only a pass of the cluster file keeps this key"}
        frames: {$ref: "#/components/schemas/Ranges", description: Only the tasks of these frames. Except in a redo they must divide no span}
        only: {type: object, additionalProperties: {$ref: "#/components/schemas/Ranges"}, description: Only these frames of these streams}

    Pass:
      type: object
      required: [run, name, state, due, done, failed, lost, outputs_lost, outputs_unreadable, complete]
      properties:
        <<: *passKeys
        run: {$ref: "#/components/schemas/RunNumber"}
        name: {$ref: "#/components/schemas/Name"}
        state: {enum: [running, paused, stalled, cancelled, complete]}
        program_id: {type: string, description: The build of the program that the pass keeps to}
        builds: {type: object, additionalProperties: {type: integer}, description: How many workers have each build}
        accept_failures: {type: boolean}
        discarded: {type: boolean}
        owner: {type: string, description: "Who began the pass, or the pass that it redoes. Only they and admins may control or redo it"}
        due: {$ref: "#/components/schemas/Count", description: "The results that it should have, for the frames known so far"}
        done: {$ref: "#/components/schemas/Count", description: "The results that it has, with the failures"}
        failed: {$ref: "#/components/schemas/Count", description: The failures that are neither suspect nor recovered}
        suspect: {$ref: "#/components/schemas/Count", description: "The results that are suspect. With any, the pass is not whole"}
        recovered: {$ref: "#/components/schemas/Count", description: The failures that were suspect until a redo succeeded}
        lost: {$ref: "#/components/schemas/Count", description: "Lost frames, which get no result, or which its tasks do without"}
        unknown: {type: integer, description: "The frames that only a silent buffer could account for, once the pass has done all that it can without them. It is not complete then, and goes on by itself if they come"}
        awaited: {type: string, description: "As the catalog's, once that machine has long been silent and the pass lacks nothing else"}
        outputs_lost: {$ref: "#/components/schemas/Count"}
        outputs_unreadable: {$ref: "#/components/schemas/Count", description: "Outputs that no store can serve now, and that have no replacement"}
        cpu_s: {type: number, description: "The sum of its results' cpu_s"}
        peak_memory: {type: integer, description: "The highest peak_memory of its results"}
        complete: {type: boolean, description: "The run has ended, every frame has a result or is lost, and no output is unreadable. The pass is whole if, besides, no result has `redo`"}
        incomplete: {type: string, description: Why it is not complete}
        distrusted: {type: boolean, description: "A worker was distrusted after the pass began, so even the result of one frame may be incomplete"}
        notes: {type: array, items: {type: string}, description: Where a prompt pass has had to do without the newest calibration}
        abridged: {type: boolean, description: "A list has left out its frames and parameters, which are long. The answer about this one pass has them"}
        unknown_files: {type: array, items: {type: string}, description: "Those of its files whose results are no longer known, so that nothing shows whether they were incomplete. Only the answer about this one pass says it"}
        build_unverified: {type: boolean, description: "The cluster file lists no `build` for its program, so two versions may share a program_id. Only the answer about this one pass says it"}
        file_incomplete: {type: boolean, description: "One of its files is an incomplete output, and so all its results are incomplete. Only the answer about this one pass says it"}
        doubt: {type: string, description: "Why its results may be wrong, and how to accept that. Only the answer about this one pass says it"}
        stalled: {type: string, description: Why it cannot go on}
        conflict: {type: boolean, description: It is stalled because it began otherwise than its run was opened or because two runs share its number}
        waiting: {type: string, description: Why a prompt pass has not begun}

    Maintenance:
      type: object
      required: [until]
      additionalProperties: false
      properties:
        site: {type: string, description: A request's is taken from its path}
        until: {$ref: "#/components/schemas/Time", description: "Its end, within 14 days"}

    FeedStep:
      type: object
      required: [cursor]
      properties:
        cursor: {type: string}
        slice: {$ref: "#/components/schemas/SliceNotice"}
        ended: {type: boolean, description: "The run that was named has ended, and has no more slices"}
        sources: {type: array, items: {type: string}, description: "Addresses at stores, each of which gives some of the slice's frames in one answer"}

    SlicedFrame:
      type: object
      required: [stream, size, checksum]
      properties:
        stream: {type: string}
        size: {type: integer}
        checksum: {type: string, description: The XXH3-128 of the frame's bytes}

    SliceNotice:
      type: object
      required: [run, frame, streams, missing, skipped]
      properties:
        run: {$ref: "#/components/schemas/RunNumber"}
        frame: {type: integer}
        streams: {type: array, items: {type: string}, description: Those whose frame of this number can be read}
        missing: {type: object, additionalProperties: {enum: [lost, archived, unknown]}, description: "The other streams that owe it, and why it cannot be read"}
        skipped: {type: integer, description: "The slices that were left out just before this one, because the reader was too slow or they had no frame"}

    Event:
      type: object
      required: [cursor, time, kind, text]
      properties:
        cursor: {type: string, description: "Give it as `after` to any keeper, to go on behind this event"}
        time: {type: string, format: date-time, description: "When it happened. What happened during an outage is logged afterwards, so times need not rise"}
        kind: {type: string, description: "run_opened, run_ended, run_reopened, run_settled, run_deleted, run_undeleted, pass_complete, frames_lost, results_late, verdict_changed, keeper_started or ledger_restored. Pass over any other. run_settled and pass_complete come again if lost frames come after all"}
        text: {type: string, description: The event in a sentence. For a verdict it is the headline}
        run: {type: integer, format: uint64}
        pass: {type: string}
        frames: {$ref: "#/components/schemas/Count", description: "The length of each stream in run_ended, and all that the run has lost in frames_lost and run_settled"}
        results: {$ref: "#/components/schemas/Count", description: "The pass's results in pass_complete, and all the run's late ones in results_late"}
        failed: {$ref: "#/components/schemas/Count", description: Those of a complete pass's results that failed or are suspect}
        site: {type: string, description: "Where the verdict was seen, or the keeper has started"}
        keeper: {type: string}
        topic: {type: string, description: "That of a verdict in the status, or ledger"}
        level: {type: string, enum: [fine, warning, alarm]}
        previous: {type: string, enum: [fine, warning, alarm], description: The level that the log had before}
        details: {type: array, items: {type: string}, description: The verdict's}
        last_running: {type: string, format: date-time, description: "When a keeper that has started stopped, to within a minute, if its disk says"}

    Owner:
      type: object
      required: [name, weight, passes, unfinished, output_bytes]
      properties:
        name: {type: string, description: "An identity, such as token:physicist or user:SUBJECT"}
        weight: {type: integer, description: Its part of the slots that prompt passes leave}
        passes: {$ref: "#/components/schemas/Count", description: "Its passes and their redos, in all runs that are not deleted"}
        unfinished: {$ref: "#/components/schemas/Count", description: Those that are neither complete nor cancelled}
        output_bytes: {type: integer, description: One copy of each of their outputs that the stores have}
        max_own_passes: {type: integer, description: "Its quota of passes in one run, if it has one"}
        cpu_s: {type: number, description: "The sum of its passes' cpu_s"}
        peak_memory: {type: integer, description: "The highest peak_memory of its passes"}
        max_output_bytes: {type: integer, description: "Its quota of output_bytes, if it has one"}
        largest: {type: array, items: {$ref: "#/components/schemas/OwnedPass"}, description: "Up to 1,000 of its passes, the largest first"}

    OwnedPass:
      type: object
      required: [run, name, state, output_bytes]
      properties:
        run: {$ref: "#/components/schemas/RunNumber"}
        name: {$ref: "#/components/schemas/Name"}
        state: {enum: [running, paused, stalled, cancelled, complete]}
        cpu_s: {type: number, description: "As the pass's"}
        peak_memory: {type: integer, description: "As the pass's"}
        output_bytes: {type: integer}

    BuildSwitch:
      type: object
      additionalProperties: false
      required: [program_id]
      properties:
        program_id: {type: string, minLength: 1}

    OutputFile:
      type: object
      required: [name, size, checksum, adler32]
      properties:
        name: {type: string}
        size: {$ref: "#/components/schemas/Count"}
        checksum: {type: string, description: The first 32 digits of its SHA-256}
        adler32: {type: string}

    Result:
      type: object
      description: The one committed outcome of a task. `stream` is the task's group, and `frame` the first of its span
      required: [stream, frame, status, attempt, site, program_id, missing, size, work_s]
      properties:
        stream: {$ref: "#/components/schemas/Name"}
        frame: {$ref: "#/components/schemas/FrameNumber"}
        status: {enum: [ok, failed]}
        attempt: {type: string, description: The attempt that won}
        site: {type: string}
        worker: {type: string}
        program_id: {type: string, description: The build of the program that made it}
        error: {type: string, description: Why it failed}
        suspect: {type: boolean, description: "The failure may be the program's fault, and has been neither redone nor accepted. The result is incomplete meanwhile"}
        stderr: {type: string, description: The end of the standard error of a program that succeeded}
        log_size: {$ref: "#/components/schemas/Count", description: The bytes of the attempt's log. It is left out if there are none}
        output_files: {$ref: "#/components/schemas/Count", description: The files that were committed with the output}
        missing: {$ref: "#/components/schemas/Count", description: The inputs that the task had to do without}
        incomplete: {type: boolean, description: "One of those has turned up since, the run's end has moved, an input, a file or the output's replacement is incomplete, or the worker is distrusted"}
        redo: {type: string, description: "The next command to run for an incomplete result, which redoes an incomplete input or else the task. It first undeletes a run or resumes a pass, if that redo needs it"}
        files: {type: object, additionalProperties: {$ref: "#/components/schemas/Input"}, description: "The output that the task was given for each file of the form newest:PASS"}
        inputs: {type: array, items: {$ref: "#/components/schemas/Input"}, description: Only where they are asked for}
        size: {$ref: "#/components/schemas/Count", description: The output's}
        checksum: {$ref: "#/components/schemas/Checksum"}
        adler32: {$ref: "#/components/schemas/Adler32"}
        conflict: {type: boolean, description: "Different bytes were sent under the name of one of its frames, and it may be made of either"}
        doubt: {type: string, description: "Why the result may be wrong, and how to accept that"}
        output_lost: {type: boolean, description: Every copy of the output was destroyed}
        replaced_in: {$ref: "#/components/schemas/Name", description: "The pass to read the same stream and frame from, if this output cannot be read, or the result is incomplete or failed"}
        provisional: {type: boolean, description: "That replacement only stands in for an output that is out of reach, and is withdrawn if that comes back"}
        closed: {$ref: "#/components/schemas/Time", description: When the task's last frame reached its buffer}
        committed: {$ref: "#/components/schemas/Time"}
        cpu_s: {type: number, description: "User and system time of the attempt's processes, as its worker measured it"}
        peak_memory: {type: integer, description: "The most bytes that they had resident at once"}
        work_s: {type: number, description: For how long the attempt ran}
        cursor: {type: string, description: "Given as `after` to either site, it resumes a listing behind this result"}

    Input:
      type: object
      required: [path]
      properties:
        path: {type: string, description: "Below /v1/, of a frame or an output"}
        missing: {type: boolean, description: The task had to do without it}
        checksum: {$ref: "#/components/schemas/Checksum", description: "Not in listings, and of a frame only if a store that has it answers"}
        replacements: {type: array, items: {type: string}, description: "The paths of other bytes that redos made of this output. The task may have read one instead, and this does not say whether it did"}

    Bundle:
      type: object
      description: A tar file with a range of one stream's frames, for an archive
      required: [path, archive_path, stream, from, to, size, adler32]
      properties:
        path: {type: string, description: "Where either site serves it, below /v1/"}
        archive_path: {type: string, description: "Where it belongs, below the archive's address"}
        stream: {$ref: "#/components/schemas/Name"}
        from: {$ref: "#/components/schemas/FrameNumber"}
        to: {$ref: "#/components/schemas/FrameCount"}
        size: {$ref: "#/components/schemas/Count"}
        adler32: {$ref: "#/components/schemas/Adler32"}

    Story:
      description: If `stream` is a group's name, it has only that group's tasks, and no `state`
      type: object
      required: [run, stream, frame, copies, passes]
      properties:
        run: {$ref: "#/components/schemas/RunNumber"}
        stream: {$ref: "#/components/schemas/Name"}
        frame: {$ref: "#/components/schemas/FrameNumber"}
        state: {$ref: "#/components/schemas/FrameState"}
        why: {type: string, description: Explains any state but saved at both sites}
        copies: {type: array, items: {$ref: "#/components/schemas/Copy"}}
        passes: {type: array, items: {$ref: "#/components/schemas/Processing"}}
        stages:
          description: Those of each copy whose store remembers its arrival, and then those of each result
          type: array
          items: {$ref: "#/components/schemas/Stage"}

    Stage:
      description: A part of the time from a frame's reaching its buffer until a store had it, or a pass had its result
      type: object
      required: [kind, seconds]
      properties:
        kind: {type: string, description: "queue, transfer and sync for a copy; wait and work for a result"}
        seconds: {type: number, minimum: 0}
        store: {type: string}
        from: {type: string, description: The buffer or store that gave the bytes}
        pass: {$ref: "#/components/schemas/Name"}

    Copy:
      type: object
      required: [node, location, mark]
      properties:
        node: {type: string}
        location: {type: string}
        mark: {type: string, description: Why the machine keeps it}
        size: {$ref: "#/components/schemas/Count"}
        checksum: {$ref: "#/components/schemas/Checksum"}
        adler32: {$ref: "#/components/schemas/Adler32"}
        closed: {$ref: "#/components/schemas/Time"}
        attributes: {$ref: "#/components/schemas/Attributes"}
        content_checksum: {type: string, description: "Covers the bytes and the attributes, if there are any. A frame's `checksum` parameter takes it too"}
        unreachable: {type: boolean, description: "The machine did not answer, and this is what it last said"}

    Processing:
      type: object
      required: [pass]
      properties:
        pass: {$ref: "#/components/schemas/Name"}
        result: {$ref: "#/components/schemas/Result"}
        attempts: {type: array, items: {$ref: "#/components/schemas/Attempt"}}
        waiting: {type: string, description: Why there is no result yet}

    Attempt:
      type: object
      required: [attempt, worker, state]
      properties:
        attempt: {type: string}
        worker: {type: string}
        state: {type: string, description: "running, failed, expired, returned or finished"}
        error: {type: string}

    Status:
      type: object
      description: The other keys are figures for the dashboard and for `butterfly status`, and may change. For monitoring, use /metrics
      required: [site, keeper, as_of, nodes, runs, health]
      properties:
        site: {type: string}
        keeper: {type: string}
        as_of: {$ref: "#/components/schemas/Time"}
        ledger_problem: {type: string, description: Why no result can be committed}
        nodes:
          type: array
          items:
            type: object
            required: [name, location, role, up]
            properties: {name: {type: string}, location: {type: string}, role: {type: string}, up: {type: boolean}}
        runs: {type: array, items: {$ref: "#/components/schemas/Run"}, description: "The newest few, and all that are unfinished"}
        health:
          type: object
          properties:
            on_standby: {type: object, additionalProperties: {type: string}, description: The standby of each stream that has lately sent frames to one}
            no_buffer: {type: array, items: {type: string}, description: The streams of which no buffer answers}
            limits:
              type: array
              description: What holds the cluster back now. The first gives the verdict `limit` its headline. Absent if nothing does
              items:
                type: object
                required: [kind, detail]
                properties:
                  kind: {enum: [sender, buffer, link, window, store_disk, store_network, workers]}
                  name: {type: string, description: "A machine or a site, or for a sender its buffer. Absent if all buffers or all workers are meant"}
                  slow: {type: boolean, description: One machine is much slower than its peers}
                  detail: {type: string, description: A sentence with the evidence}
            machines:
              type: array
              description: Each buffer and store that answers
              items:
                type: object
                required: [name, rate, queue]
                properties:
                  name: {type: string}
                  rate: {type: integer, description: "The bytes a second that a buffer takes from the detector, or a store over its site's link"}
                  queue: {type: integer, description: "The frames that a buffer has yet to release, or the copies that a store has yet to finish"}
            verdicts:
              type: [array, "null"]
              items:
                type: object
                required: [topic, level, headline]
                properties: {topic: {type: string}, level: {enum: [fine, warning, alarm]}, headline: {type: string}}

    ClusterMap:
      type: object
      required: [epoch, file]
      properties:
        epoch: {type: integer}
        file: {type: string, format: byte, description: The cluster file that all nodes go by}
        held: {type: array, items: {type: string}, description: The programs that an earlier release has run. They wait for a signed file to be applied}
        signed_file: {type: string, format: byte, description: The last file that the authority signed}
        signature: {type: string, format: byte}
        signature_number: {type: integer, description: It is signed with signed_file}
        newest_number: {type: integer, description: The highest such number that the keeper has found genuine}
        unwarranted: {type: string, description: "How the map could destroy data, if no admin has vouched for that. file is then the last that the keeper trusted, if it has trusted any"}

    ApplyRequest:
      type: object
      additionalProperties: false
      required: [file]
      properties:
        file: {type: string, format: byte, description: A cluster file}
        signature: {type: string, format: byte, description: "The authority's, as `butterfly cluster apply` makes it. A change to programs or archives needs it, and so does one that evicts or purges sooner"}
        signature_number: {type: integer, description: "It is signed with the file, and must be above the map's newest_number"}
        give_up: {type: array, items: {type: string}, description: "What the file removes although it is in use: silent machines, and open runs' streams and programs"}
        hold: {type: array, items: {type: string}, description: Held programs that are to stay so. A signed file releases all others}
        dry_run: {type: boolean}
        replaces: {type: integer, minimum: 0, description: The epoch with which a dry run has answered. Only a dry run may leave it out}

    Applied:
      type: object
      required: [epoch, changes]
      properties:
        epoch: {type: integer, description: "The cluster's, after the request"}
        changes: {type: array, items: {type: string}, description: For people to read}
        warnings: {type: array, items: {type: string}}
        unreached: {type: array, items: {type: string}, description: The nodes that have not confirmed the new map}

    RevokeRequest:
      type: object
      additionalProperties: false
      required: [name]
      examples: [{name: "token:reader", dry_run: true}]
      properties:
        name: {type: string, minLength: 1, description: "NODE, NODE/JOB or token:NAME. Its present credential and all earlier ones are revoked"}
        keep: {type: string, description: "A newer token, or a newer certificate in PEM. Only those that were issued before it are revoked"}
        serial: {type: integer, minimum: 0, description: "The newest credential to revoke, or 0 for none in particular. It is needed once an earlier one of that name is revoked"}
        dry_run: {type: boolean}

    Revoked:
      type: object
      required: [name, serial]
      properties: &revokedKeys
        name: {type: string}
        serial: {type: integer, description: Credentials up to and including this one are shut out}
        issued: {$ref: "#/components/schemas/Time"}

    Revocation:
      type: object
      required: [name, serial, already, sites, unreached]
      properties:
        <<: *revokedKeys
        already: {type: boolean, description: It was revoked before}
        warning: {type: string, description: What the cluster lacks without that credential}
        sites: {type: [array, "null"], items: {type: string}, description: Those at which a keeper has heard of it}
        unreached: {type: [array, "null"], items: {type: string}, description: The nodes that will hear of it when they are back}

    Distrust:
      type: object
      required: [worker]
      properties:
        worker: {type: string, description: "NODE, which includes its jobs, or NODE/JOB"}
        run: {type: integer, description: "The only run that is meant. Without it all are, deleted and purged ones too"}
    Restored:
      type: object
      required: [passes, results]
      properties:
        passes: {$ref: "#/components/schemas/Count"}
        results: {$ref: "#/components/schemas/Count"}
        doubts: {type: array, items: {type: string}, description: Why results may have been lost}

paths:
  /v1/runs:
    get:
      operationId: listRuns
      summary: One page of the runs, the highest number first. The page after the last is empty
      security: &read [{token: [read]}]
      parameters:
        - {name: before, in: query, schema: {$ref: "#/components/schemas/RunNumber"}, description: Only runs with lower numbers}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/RunNumber"}, description: Only runs from this number on}
        - {name: tag, in: query, schema: {type: array, items: {$ref: "#/components/schemas/Name"}}, description: Only runs with all these tags. This needs the ledger}
        - {name: since, in: query, schema: {$ref: "#/components/schemas/Time"}, description: Only runs that were opened then or later}
        - {name: until, in: query, schema: {$ref: "#/components/schemas/Time"}, description: Only runs that were opened before then}
        - {$ref: "#/components/parameters/passes"}
      responses:
        <<: *refusals
        "200":
          description: The runs
          headers: {Link: {schema: {type: string}, description: "The next page, if there is one"}}
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Run"}}}}

  /v1/runs/{run}:
    parameters: &run [{$ref: "#/components/parameters/run"}]
    get:
      operationId: getRun
      summary: A run, with its frames counted by state. A run that was deleted says so
      security: *read
      parameters: [{$ref: "#/components/parameters/passes"}]
      responses: {<<: *ofRun, "200": {$ref: "#/components/responses/Run"}}
    put:
      operationId: startRun
      summary: Open a run, and fix its prompt pass. The answer is 202 if the ledger could not confirm that pass
      security: &control [{token: [control]}]
      parameters: [{$ref: "#/components/parameters/connected"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RunSpec"}}}}
      responses: {<<: *ofRunChange, "201": {$ref: "#/components/responses/Run"}, "202": {$ref: "#/components/responses/Run"}}
    delete:
      operationId: deleteRun
      summary: Hide a run at both sites. It is removed for good after the cluster's delete_grace
      security: &admin [{token: [admin]}]
      parameters:
        - {name: force, in: query, schema: {type: boolean}, description: "Also if it has not ended, settled or been processed"}
        - {name: now, in: query, schema: {type: boolean}, description: Cut short the grace of a run that is already deleted}
        - {name: skip_archive_check, in: query, schema: {type: boolean}, description: Also if the archive may lack frames. The run's record says who did so}
        - {$ref: "#/components/parameters/version"}
      responses: *ofRunChange

  /v1/runs/{run}/before:
    parameters: *run
    get:
      operationId: getRunBefore
      summary: The run that was opened last before this one, which need not exist yet. Restored runs are passed over. It is 409 if the order is not certain, or if that run was deleted
      security: *read
      responses: {<<: *ofChange, "200": {$ref: "#/components/responses/Run"}}

  /v1/runs/{run}/end:
    parameters: *run
    post:
      operationId: endRun
      summary: Say how many frames every stream should have. Without the ledger a correction gets 503. Any other end is queued, with 202 if only this site has it
      security: *control
      parameters: &ofEnd [{$ref: "#/components/parameters/connected"}, {$ref: "#/components/parameters/version"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RunEnd"}}}}
      responses: {<<: *ofRunChange, "202": {$ref: "#/components/responses/Run"}}

  /v1/runs/{run}/reopen:
    parameters: *run
    post: {operationId: reopenRun, summary: Withdraw a run's end, security: *control, parameters: *ofEnd, responses: *ofRunChange}

  /v1/runs/{run}/streams/{stream}/extent:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/stream"}]
    put:
      operationId: putExtent
      summary: Say where a stream begins or ends in a run. It then owes just those frames, whatever the run's length
      description: >-
        An end that is left out stays as it is, and the same end again is a success. A frame that is offered outside the extent widens it.
        Another value for an end that has been stated gets 409, unless the token has the control scope and is not the detector's.
        Without the ledger's majority the answer is 503. No frame waits for this request.
      security: [{token: [declare]}]
      parameters:
        - {$ref: "#/components/parameters/connected"}
        - {$ref: "#/components/parameters/version"}
        - {name: once, in: query, schema: {type: boolean}, description: "Change no end that has been stated, whatever the token allows. Senders set it"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Extent"}, example: {from: 0}}}}
      responses:
        <<: *ofRunChange
        "200": {description: The extent as the stream's frames have widened it, content: {application/json: {schema: {$ref: "#/components/schemas/Extent"}}}}

  /v1/runs/{run}/undelete:
    parameters: *run
    post: {operationId: undeleteRun, summary: Undo a deletion while its grace lasts, security: *admin, parameters: &versioned [{$ref: "#/components/parameters/version"}], responses: *ofRunChange}

  /v1/runs/{run}/pin:
    parameters: *run
    post: {operationId: pinRun, summary: Keep a run's frames in the stores, security: *admin, parameters: *versioned, responses: *ofRunChange}

  /v1/runs/{run}/unpin:
    parameters: *run
    post: {operationId: unpinRun, summary: Let a pinned run's frames be evicted, security: *admin, parameters: *versioned, responses: *ofRunChange}

  /v1/runs/{run}/tags/{tag}:
    parameters:
      - {$ref: "#/components/parameters/run"}
      - {name: tag, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: good}
    post: {operationId: tagRun, summary: Mark a run. It may have 64 tags, security: [{token: [process]}], parameters: *versioned, responses: *ofRunChange}
    delete: {operationId: untagRun, summary: "Take a mark off a run. Only whoever gave it, or an admin, may", security: [{token: [process]}], parameters: *versioned, responses: *ofRunChange}

  /v1/runs/{run}/recall:
    parameters: &someStreams
      - {$ref: "#/components/parameters/run"}
      - {name: stream, in: query, description: "Only these streams, in which * matches as in a shell", schema: {type: array, items: {type: string}}}
    put:
      operationId: recallRun
      summary: Ask both sites to bring evicted frames back
      security: [{token: [process]}]
      responses:
        <<: *ofChange
        "200": &recall {description: How far this site has come, content: {application/json: {schema: {$ref: "#/components/schemas/Recall"}}}}
    get: {operationId: getRecall, summary: Count the evicted frames that are not yet back, security: *read, responses: {<<: *ofRun, "200": *recall}}

  /v1/runs/{run}/archive:
    parameters: *someStreams
    get:
      operationId: checkArchive
      summary: Check a run's evicted frames in this site's archive
      security: *read
      responses:
        <<: *ofRun
        "200": {description: What was found, content: {application/json: {schema: {$ref: "#/components/schemas/ArchiveCheck"}}}}

  /v1/runs/{run}/catalog:
    parameters: *run
    get:
      operationId: getCatalog
      summary: Every gap of a run, as this site knows them. For a run that it has not heard of, it knows of no frame
      security: *read
      responses:
        <<: *ofRun
        "200": {description: The catalog, content: {application/json: {schema: {$ref: "#/components/schemas/Catalog"}}}}

  /v1/runs/{run}/streams/{stream}/copies:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/stream"}]
    post:
      operationId: askCopies
      summary: Ask a buffer what has become of frames that it has acknowledged, and which buffers take the stream now
      description: Any buffer answers for any stream. Its answers to a frame have these two headers as well.
      servers: [{url: "https://{buffer}", description: Any buffer, variables: {buffer: {default: "localhost:7001"}}}]
      security: [{token: [write]}]
      requestBody:
        content:
          application/json:
            schema:
              type: array
              maxItems: 4096
              items:
                type: object
                additionalProperties: false
                required: [checksum]
                properties:
                  frame: {type: integer, minimum: 0, maximum: 4294967295, default: 0}
                  checksum: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
      responses:
        <<: *refusals
        "200":
          description: "For each frame in turn: a second machine has it, it is only here, or it is absent and must be sent again"
          headers:
            Butterfly-Buffers: {schema: {type: string}, description: "The addresses of the stream's buffer and then of its standbys, with spaces between them"}
            Butterfly-Buffer: {schema: {type: string}, description: The address of the buffer that answers}
            Butterfly-Sites: {schema: {enum: [taking]}, description: Present while any site is taking frames from this buffer}
            Butterfly-Stores: {schema: {enum: [heard]}, description: Present while a store answers this buffer}
            Butterfly-Backlog: {schema: {enum: [outage]}, description: Present while the sites have yet to take frames that came in an outage}
          content: {application/json: {schema: {type: array, items: {enum: [copied, here, absent]}}}}

  /v1/runs/{run}/streams/{stream}/frames:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/stream"}]
    get:
      operationId: listFrames
      summary: The frames of a stream that the stores of either site have, in order. It is 503, or breaks off, if one of them cannot be reached
      security: *read
      parameters: [{name: local, in: query, schema: {type: boolean}, description: List just those that this site can serve from its own disks now}]
      responses:
        <<: *ofRun
        "200": {description: A JSON line for each frame, content: {application/jsonl: {schema: {type: array, items: {$ref: "#/components/schemas/Frame"}}}}}
    post:
      operationId: sendFrames
      summary: Hand a batch of small frames to their stream's buffer, and get an answer for each
      description: >-
        Each frame is a line, `NUMBER SIZE CHECKSUM` and perhaps a space and its attributes, and then its bytes.
        Each is treated as its own PUT would be, with this request's query. A batch has at most 256 frames and 2 MiB.
        Unless the answer is 200, no frame was kept.
      servers: [{url: "https://{buffer}", description: The stream's buffer, variables: {buffer: {default: "localhost:7001"}}}]
      security: [{token: [write]}]
      requestBody: {content: {application/octet-stream: {schema: {type: string, format: binary}, example: "7 0 99aa06d3014798d86001c324468d497f\n"}}}
      responses:
        <<: *refusals
        "200":
          description: What a PUT would have answered, for each frame in turn
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [status]
                  properties:
                    status: {type: integer}
                    checksum: {type: string, description: Of the bytes that were kept}
                    detail: {type: string, description: Why the frame was not taken}
        "413": {$ref: "#/components/responses/TooLarge"}

  /v1/runs/{run}/streams/{stream}/rereading:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/stream"}]
    get:
      operationId: rereadFrames
      summary: Have this site's stores read a page of a stream's frames from their disks, and check them
      security: *read
      parameters: [{name: page, in: query, schema: {type: integer, minimum: 0, maximum: 4294967295}, description: The `next` of an earlier answer}]
      responses:
        <<: *ofRun
        "200": {description: Each copy that could be reached, content: {application/json: {schema: {$ref: "#/components/schemas/Rereading"}}}}

  /v1/runs/{run}/passes/{pass}/streams/{stream}/rereading:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/pass"}, {$ref: "#/components/parameters/stream"}]
    get:
      operationId: rereadOutputs
      summary: Have this site's stores read a page of a stream's outputs from their disks, and check them
      security: *read
      parameters: [{name: page, in: query, schema: {type: integer, minimum: 0, maximum: 4294967295}, description: The `next` of an earlier answer}]
      responses:
        <<: *ofRun
        "200": {description: Each copy that could be reached, content: {application/json: {schema: {$ref: "#/components/schemas/Rereading"}}}}

  /v1/runs/{run}/streams/{stream}/frames/{frame}:
    parameters: &frame [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/stream"}, {$ref: "#/components/parameters/frame"}]
    get:
      operationId: getFrame
      summary: A frame's bytes, from the other site if need be
      security: *read
      parameters:
        - {$ref: "#/components/parameters/local"}
        - {$ref: "#/components/parameters/range"}
        - {$ref: "#/components/parameters/connected"}
        - {name: checksum, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{32}$"}, description: "Of different bytes that were sent under this name, those to serve"}
      responses:
        <<: *ofRead
        "409": {description: "Different bytes were sent under this name, and nothing shows which came first. The detail lists their checksums", content: *problem}
    put:
      operationId: sendFrame
      summary: Hand a frame to its stream's buffer. Keep it, and send it again, until the answer is 200 or 201
      description: A frame is sent whole. A request with `Content-Range` gets 400.
      servers: [{url: "https://{buffer}", description: The stream's buffer, variables: {buffer: {default: "localhost:7001"}}}]
      security: [{token: [write]}]
      parameters:
        - {name: wait, in: query, schema: {$ref: "#/components/schemas/Duration"}, description: How long a full buffer may wait for room}
        - {name: progress, in: query, schema: {type: string}, description: "With `true`, the buffer sends the status 102 four times a second while it makes progress"}
        - {name: until, in: query, schema: {type: string, enum: [copied]}, description: "Answer 200 or 201 only once a second machine has the frame, and otherwise 202"}
        - {name: async, in: query, schema: {type: string}, description: "With `true`, `until` does not wait for that machine"}
        - {name: elsewhere, in: query, schema: {type: string}, description: "With `true`, the sender has another buffer to try. One that is full, draining or without its disk answers 507"}
        - {name: declined, in: query, schema: {type: string}, description: "With `true` and `elsewhere`, every buffer has declined the frame, so this one takes it if it can at all"}
        - {name: spare, in: query, schema: {type: string}, description: "With `true`, the frame gives way to the detector's, and waits until the buffer is nearly idle"}
        - {name: Butterfly-Checksum, in: header, schema: {type: string, pattern: "^([0-9a-fA-F]{32})?$"}, description: The XXH3-128. Other bytes get 400}
        - {name: Butterfly-Attributes, in: header, schema: {type: string, maxLength: 1024}, example: '{"name": "run7-0.raw", "time": "2027-01-04T10:00:00Z"}', description: "A JSON object of strings, of at most 1,024 bytes, that is part of the frame. Its `time` is in RFC 3339. Anything else gets 400"}
        - {name: Digest, in: header, schema: {type: string}, description: "Checksums by adler32, crc32, crc32c, md5, sha, sha-256 or sha-512. Other bytes, or another algorithm, get 400. `Content-Digest`, `Repr-Digest`, `Content-MD5` and trailers are checked too"}
      requestBody: {content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        <<: *refusals
        "200": {description: The same bytes were sent before, headers: {Butterfly-Checksum: {$ref: "#/components/headers/Checksum"}}}
        "201": {description: It is durable in the buffer. The catalog says when it is saved, headers: {Butterfly-Checksum: {$ref: "#/components/headers/Checksum"}}}
        "202": {description: "With `until`: it is durable in this buffer only, so keep it if you can", headers: {Butterfly-Checksum: {$ref: "#/components/headers/Checksum"}}}
        "404": {description: This buffer does not take the stream, content: *problem}
        "409": {description: Other bytes or attributes were sent under this name, content: *problem}
        "410": {description: "It was refused before, and has a loss record", content: *problem}
        "413": {$ref: "#/components/responses/TooLarge"}
        "500": {description: The buffer's disk failed. Send it again, content: *problem}
        "503": {description: "There was no room. This buffer refuses it for good, and it is lost unless a standby takes it. With Retry-After, the token cannot be checked now, nothing is recorded, and the frame should be sent again", content: *problem}
        "507": {description: "A frame with `spare` or `elsewhere` was not taken, and nothing is recorded. Send it later, or to another buffer", content: *problem}

  /v1/runs/{run}/streams/{stream}/frames/{frame}/story:
    parameters: *frame
    get:
      operationId: getStory
      summary: All that this site knows of one frame
      security: *read
      responses:
        <<: *ofRun
        "200": {description: Its copies and its results, content: {application/json: {schema: {$ref: "#/components/schemas/Story"}}}}

  /v1/runs/{run}/passes/{pass}:
    parameters: &pass [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/pass"}]
    get:
      operationId: getPass
      summary: "A pass, and how far it has got. For a run that has no prompt pass, `prompt` has the program `(none)` and no tasks, and is complete once the run has settled"
      security: *read
      responses: {<<: *ofRun, "200": {$ref: "#/components/responses/Pass"}}
    put:
      operationId: beginPass
      summary: Begin a pass. The answer is 200 if the same pass was begun before. Changing the pass `prompt`, one of the cluster file's, or a redo of those needs the control scope, here and below
      security: &process [{token: [process]}]
      parameters: [{name: pass, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: calibrated}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/PassSpec"}}}}
      responses: {<<: *ofPassChange, "201": {$ref: "#/components/responses/Pass"}}

  /v1/runs/{run}/passes/{pass}/pause:
    parameters: *pass
    post: {operationId: pausePass, summary: Stop a pass's attempts until it is resumed, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/runs/{run}/passes/{pass}/resume:
    parameters: *pass
    post: {operationId: resumePass, summary: Let a paused pass go on, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/runs/{run}/passes/{pass}/cancel:
    parameters: *pass
    post: {operationId: cancelPass, summary: Stop a pass for good. Its results stay, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/runs/{run}/passes/{pass}/discard:
    parameters: *pass
    post: {operationId: discardPass, summary: Cancel a later pass and delete its outputs for good. Its results stay, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/slices:
    get:
      operationId: nextSlice
      summary: A live reader's next time slice. With `after`, the answer waits up to 2 s for one
      security: *read
      parameters:
        - {name: run, in: query, schema: {$ref: "#/components/schemas/RunNumber"}, description: "Only this run, from its first slice on. By default, whichever is being taken, from its newest slice on"}
        - {name: every, in: query, schema: {type: integer, minimum: 1, maximum: 4294967295}, description: Only the slices whose numbers are multiples of this}
        - {name: streams, in: query, schema: {type: string}, description: "Only these streams, separated by commas. * matches as in a shell"}
        - {name: sources, in: query, schema: {type: boolean}, description: Give the slice's `sources` too}
        - {name: after, in: query, schema: {type: string}, description: "The last answer's cursor, from any keeper. Keep the other parameters as they were"}
      responses:
        <<: *ofRun
        "200":
          description: The slice, if there is one, and the cursor for the next request
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedStep"}}}

  /v1/runs/{run}/slices/{frame}:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/frame"}]
    get:
      operationId: readSliceSource
      summary: One of a slice's `sources`, at a store. Use that address as it was given, with no token
      responses:
        <<: *refusals
        "200":
          description: "For each frame, a SlicedFrame in a line of JSON, and then its bytes. Get any frame that is left out by its own address"
          content: {application/octet-stream: {}}

  /v1/events:
    get:
      operationId: listEvents
      summary: What has happened in the cluster, in the same order at every keeper
      security: *read
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The cursor of the last event that the reader has. Without it, the listing begins at the oldest"}
        - {name: since, in: query, schema: {type: string, format: date-time}, description: Leave out the events with an earlier time}
        - {name: follow, in: query, schema: {type: boolean}, description: "Go on with each new event, with a blank line each quiet second"}
      responses:
        <<: *refusals
        "200":
          description: A JSON line for each event. If the listing breaks off, ask any keeper again with the last cursor
          content: {application/jsonl: {schema: {type: array, items: {$ref: "#/components/schemas/Event"}}}}
        "410": {description: "Events may have been missed: the cursor is too old, or the ledger was restored without its event. Begin again with no cursor", content: *problem}

  /v1/owners:
    get:
      operationId: listOwners
      summary: Those who own passes, with their weights and quotas, by name
      security: *read
      parameters: [{name: name, in: query, schema: {type: string}, description: "Only this identity, with its `largest` passes"}]
      responses:
        <<: *refusals
        "200":
          description: The owners
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Owner"}}}}

  /v1/runs/{run}/passes/{pass}/accept-failures:
    parameters: *pass
    post: {operationId: acceptFailures, summary: Take a pass's failures for the fault of its frames, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/runs/{run}/passes/{pass}/accept-parameters:
    parameters: *pass
    post: {operationId: acceptParameters, summary: Let a pass with a conflict go on as it began, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/runs/{run}/passes/{pass}/accept-doubt:
    parameters: *pass
    post: {operationId: acceptDoubt, summary: Accept the doubts that a pass has now, security: *process, parameters: *versioned, responses: *ofPassChange}

  /v1/runs/{run}/passes/{pass}/switch-build:
    parameters: *pass
    post:
      operationId: switchBuild
      parameters: *versioned
      summary: Have the rest of a pass processed by another of its `builds`
      security: *process
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BuildSwitch"}}}}
      responses: *ofPassChange

  /v1/runs/{run}/passes/{pass}/results:
    parameters: *pass
    get:
      operationId: listResults
      summary: The committed results of a pass, each once
      security: *read
      parameters:
        - {name: after, in: query, schema: {type: string}, description: The cursor of the last result that the reader has. One from another run or pass gets 400}
        - {name: follow, in: query, schema: {type: boolean}, description: "Go on until the pass is complete or cancelled, with a blank line each quiet second"}
        - {name: inputs, in: query, schema: {type: boolean}, description: Give the paths of each result's inputs}
        - {name: beyond_end, in: query, schema: {type: boolean}, description: "Also give the results beyond the run's end, which are no part of the pass unless that is corrected"}
      responses:
        <<: *ofRun
        "200":
          description: A JSON line for each result. A listing that is not whole breaks off, and never ends in good order
          content: {application/jsonl: {schema: {type: array, items: {$ref: "#/components/schemas/Result"}}}}
        "409": {description: "The run's end has been changed, so that other results come before the cursor than the reader was given. List them again from the first", content: *problem}

  /v1/runs/{run}/passes/{pass}/streams/{stream}/frames/{frame}:
    parameters: &output
      - {$ref: "#/components/parameters/run"}
      - {$ref: "#/components/parameters/pass"}
      - {$ref: "#/components/parameters/stream"}
      - {$ref: "#/components/parameters/frame"}
    get: {operationId: getOutput, summary: The bytes of a committed output, security: *read, parameters: &ofBytes [{$ref: "#/components/parameters/connected"}, {$ref: "#/components/parameters/local"}, {$ref: "#/components/parameters/range"}], responses: &ofOutput {<<: *ofRead, "409": {description: "The output is incomplete or in doubt, and the request lacks Butterfly-Accept-Doubt: true", content: *problem}}}

  /v1/runs/{run}/passes/{pass}/streams/{stream}/frames/{frame}/result:
    parameters: *output
    get:
      operationId: getResult
      summary: One result, with its inputs and their checksums
      security: *read
      parameters:
        - {name: inputs, in: query, schema: {type: boolean, default: true}, description: With false the inputs are left out}
      responses:
        <<: *ofRun
        "200": {description: The result, content: {application/json: {schema: {$ref: "#/components/schemas/Result"}}}}

  /v1/runs/{run}/passes/{pass}/streams/{stream}/logs/{frame}:
    parameters: *output
    get:
      operationId: getLog
      summary: The standard error of the committed attempt, whether that succeeded or failed
      security: *read
      responses:
        <<: *ofRun
        "200": {description: "The log, of at most 256 KiB. It may be empty", content: {text/plain: {}}}

  /v1/runs/{run}/passes/{pass}/streams/{stream}/files/{frame}:
    parameters: *output
    get:
      operationId: listOutputFiles
      summary: The files that were committed with an output
      security: *read
      responses:
        <<: *ofRun
        "409": {description: "The output is incomplete or in doubt, and the request lacks Butterfly-Accept-Doubt", content: *problem}
        "200": {description: The files in order of name, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/OutputFile"}}}}}

  /v1/runs/{run}/passes/{pass}/streams/{stream}/files/{frame}/{name}:
    parameters:
      - {$ref: "#/components/parameters/run"}
      - {$ref: "#/components/parameters/pass"}
      - {$ref: "#/components/parameters/stream"}
      - {$ref: "#/components/parameters/frame"}
      - {name: name, in: path, required: true, schema: {type: string}, example: hits.root}
    get: {operationId: getOutputFile, summary: The bytes of one of those files, security: *read, parameters: *ofBytes, responses: *ofOutput}

  /v1/files/{checksum}:
    parameters:
      - name: checksum
        in: path
        required: true
        description: The first 32 digits of the file's SHA-256
        schema: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
        example: 2cf24dba5fb0a30e26e83b2ac5b9e29e
    get: {operationId: getFile, summary: The bytes of a file, security: *read, parameters: *ofBytes, responses: *ofRead}
    put:
      operationId: putFile
      summary: Upload a file, such as a calibration, for passes to name among their `files`
      security: *process
      requestBody: {content: {application/octet-stream: {schema: {type: string, format: binary}, example: hello}}}
      responses:
        <<: *refusals
        "201":
          description: It is at both sites, or on two machines while one site is dark
          content: {application/json: {schema: {type: object, required: [path], properties: {path: {type: string}}}}}
        "411": {description: The request has no Content-Length, content: *problem}
        "413": {$ref: "#/components/responses/TooLarge"}

  /v1/runs/{run}/bundles:
    parameters: *run
    get: &listBundles
      operationId: listBundles
      summary: All the bundles of a run. The answer is 409 until the run is settled
      security: *read
      responses:
        <<: *ofRun
        "200": {description: The bundles, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Bundle"}}}}}
        "409": {$ref: "#/components/responses/Conflict"}

  /v1/runs/{run}/bundles/{stream}/{bundle}:
    parameters:
      - {$ref: "#/components/parameters/run"}
      - {$ref: "#/components/parameters/stream"}
      - &bundleName {name: bundle, in: path, required: true, schema: {type: string, minLength: 1}, description: The last part of its `path`}
    get: &getBundle
      operationId: getBundle
      summary: The bytes of a bundle, which are the same at both sites
      security: *read
      parameters: [{$ref: "#/components/parameters/range"}]
      responses:
        <<: *ofRun
        "307": *toStore
        "200":
          description: The tar file. If a frame cannot be read, it breaks off short of its Content-Length
          headers: {Digest: {required: true, schema: {type: string, pattern: "^adler32=[0-9a-f]{8}$"}}}
          content: {application/x-tar: {}}
        "206": {description: The ranges that were asked for, content: {application/x-tar: {}, multipart/byteranges: {}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "416": *badRange

  /v1/runs/{run}/passes/{pass}/bundles:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/pass"}]
    get: {<<: *listBundles, operationId: listOutputBundles, summary: All the bundles of a pass's outputs. The answer is 409 until it is complete}

  /v1/runs/{run}/passes/{pass}/bundles/{stream}/{bundle}:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/pass"}, {$ref: "#/components/parameters/stream"}, *bundleName]
    get: {<<: *getBundle, operationId: getOutputBundle, summary: The bytes of a bundle of outputs}

  /v1/status:
    get:
      operationId: getStatus
      summary: The whole cluster as this keeper sees it
      security: *read
      responses:
        <<: *refusals
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}

  /v1/overview:
    get:
      operationId: getOverview
      summary: What the dashboard draws. Its form changes with the dashboard
      security: *read
      parameters:
        - {name: run, in: query, schema: {type: integer, minimum: 0}, description: "The run to map, if not the newest"}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/FrameCount"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/FrameCount"}}
        - {name: history, in: query, schema: {type: string}, description: "`long` gives four hours, and anything else five minutes"}
      responses:
        <<: *refusals
        "200":
          description: The status, its history and a map of one run
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {$ref: "#/components/schemas/Status"}}}}}

  /v1/overview/runs/{run}/passes/{pass}/failures:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/pass"}]
    get:
      operationId: getOverviewOfFailures
      summary: The failures that the dashboard lists. Its form changes with the dashboard
      security: *read
      responses:
        <<: *ofRun
        "200":
          description: The first failed tasks, and how many more there are
          content: {application/json: {schema: {type: object}}}

  /v1/overview/runs/{run}/passes/{pass}/objection:
    parameters: [{$ref: "#/components/parameters/run"}, {$ref: "#/components/parameters/pass"}]
    get:
      operationId: getObjection
      summary: Why the dashboard does not call a pass complete. Its form changes with the dashboard
      security: *read
      responses:
        <<: *ofRun
        "200":
          description: The reason and its cure, or an empty text if the pass is whole
          content: {application/json: {schema: {type: string}}}

  /v1/cluster:
    get:
      operationId: getClusterMap
      summary: The newest map of the cluster that this keeper has heard of. Unless another location confirms it, the answer has Butterfly-Behind
      security: *admin
      responses:
        <<: *refusals
        "200": {description: The map, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterMap"}}}}
    post:
      operationId: applyClusterFile
      summary: Change the cluster's nodes, streams, programs and settings
      security: *admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ApplyRequest"}}}}
      responses:
        <<: *ofChange
        "200": {description: What changes, content: {application/json: {schema: {$ref: "#/components/schemas/Applied"}}}}

  /v1/sites/{site}/maintenance:
    parameters: [{name: site, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: corbel}]
    put:
      operationId: beginMaintenance
      summary: Drain a site's workers, and quiet the alarms that its absence explains. The answer is 409 while the other site is out or in maintenance
      security: *admin
      parameters: *versioned
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}}
      responses: &ofMaintenance
        <<: *ofChange
        "204": {description: It is done. The status has the present maintenance under `map`}
    delete: {operationId: endMaintenance, summary: End a site's maintenance before its time, security: *admin, parameters: *versioned, responses: *ofMaintenance}

  /v1/cluster/create:
    post:
      operationId: createCluster
      summary: Found a new cluster, once every buffer and store has started on empty disks
      security: *admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [file, incarnation]
              properties:
                file: {type: string, contentEncoding: base64, description: The cluster file that the nodes have started with}
                incarnation: {type: string, description: 'A random decimal number above 1 and below 2^64. A repeat of the request has the same'}
      responses:
        <<: *ofChange
        "204": {description: The cluster is founded}

  /v1/revocations:
    get:
      operationId: listRevocations
      summary: All that has been revoked. Unless another location confirms it, the answer has Butterfly-Behind
      security: *admin
      responses:
        <<: *refusals
        "200": {description: One for each name, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Revoked"}}}}}
    post:
      operationId: revoke
      summary: Shut credentials out at every node, for good
      security: *admin
      parameters: *versioned
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}}
      responses:
        <<: *ofChange
        "200": {description: Who has heard of it, content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}}

  /v1/revoked:
    get:
      operationId: checkCertificate
      summary: Whether a certificate is revoked. A sender asks this of the one with which its frame was acknowledged, and any client of a keeper's
      description: >-
        The write scope at any path will do. But ask with no token, since this keeper may itself be revoked: even a refusal has the answer in its headers.
        A revoked certificate gets Butterfly-Revoked, and a Butterfly-Revocation with the revoked serial and an admin's signature.
        Any other gets `Butterfly-Revocation: none`, unless this keeper is shut out and cannot know.
      security: [{token: [write]}]
      parameters: [{name: certificate, in: query, schema: {type: string}, description: A node's certificate in PEM. Any other text is not revoked}]
      responses:
        <<: *refusals
        "200": {description: Whether this keeper knows it to be revoked, content: {application/json: {schema: {type: boolean}}}}

  /v1/distrusts:
    post:
      operationId: distrust
      summary: Mark a worker's results as incomplete, with any more that its revoked certificates have made
      security: *admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Distrust"}}}}
      responses:
        <<: *refusals
        "200": {description: It is in the ledger, content: {application/json: {schema: {$ref: "#/components/schemas/Distrust"}}}}

  /v1/ledger/restore:
    post:
      operationId: restoreLedger
      summary: Fill an empty ledger from its backups in the stores
      security: *admin
      parameters:
        - {name: accept_loss, in: query, schema: {type: boolean}, description: Go on although the backups may lack a result that was shown}
      responses:
        <<: *refusals
        "200": {description: What was taken back, content: {application/json: {schema: {$ref: "#/components/schemas/Restored"}}}}
        "409": {$ref: "#/components/responses/Conflict"}

  /v1/openapi.json:
    get:
      operationId: getDescription
      summary: This description
      security: []
      responses: {"200": {description: OpenAPI 3.1, content: {application/json: {schema: {type: object, required: [openapi]}}}}}

  /metrics:
    get:
      operationId: getMetrics
      summary: The node's metrics, for Prometheus. Buffers, stores and the ledger's members serve this and the next two as well
      security: *read
      responses: {<<: *refusals, "200": {$ref: "#/components/responses/Text"}}

  /healthz:
    get: {operationId: checkAlive, summary: Whether the process answers, security: [], responses: {"200": {$ref: "#/components/responses/Text"}}}

  /readyz:
    get:
      operationId: checkReady
      summary: Whether the node can do its job
      security: []
      responses: {"200": {$ref: "#/components/responses/Text"}, "503": {$ref: "#/components/responses/Unavailable"}}
