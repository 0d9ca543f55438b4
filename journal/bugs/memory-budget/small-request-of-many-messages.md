# A small request that decoded to many messages escaped the budget

**Status:** fixed from cluster version 5.

**Found by** a model-run reading of the code, and then shown in a unit test, not on processes.

**How it showed.** A request of 4 KiB with 2,038 messages in it was charged nothing for them. Up to 15,000 writes can wait behind a job.

**Cause.** A write is charged by its encoded size, and its handler kept the decoded form while it waited.

**Fix.** A transaction is emptied once it is encoded. Below version 5 it is kept, to mend an old leader's reply. One that waits its turn behind its own user's flood is kept too.

**Failed try.** The first fix charged the decoded form to the connection. A model-run test then showed that 3,000 waiting transactions of 100 puts took the memory that lists need, and a bystander's list timed out. That was undone.

**Test.** `TestAHandlersRequestKeepsNoOperationOnceItIsEncoded` (api).
