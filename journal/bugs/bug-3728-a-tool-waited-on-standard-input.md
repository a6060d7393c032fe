# Bug 3728: a tool that read standard input hung its task

**Who found it.** An independent test of the clients.

**How it showed.** A task ran a tool that read its standard input to the end. Resident or shared, it gave no result.

**Cause.** That was the worker's pipe, which stays open.

**Mend.** The worker closes a shared program's at once. In a resident one, both libraries move the frames to another descriptor, and leave an empty pipe.

**Tests.** `TestAToolMayReadStandardInputToItsEnd`, `TestAResidentFunctionFindsStandardInputEmpty` and `test_a_tool_finds_a_resident_programs_standard_input_empty`. All failed first.

**Cost.** None.
