# The usage page ignored the gateway's settings

**Status:** fixed.

**Found by** a model-run test of clients and connectors.

**How it showed.** `/status/usage` answered under a host outside `--host-whitelist`, and gave a token for a password with the gateway off.

**Cause.** It was mounted beside the gateway, and had none of its checks.

**Fix.** It passes `Access.Admit`, whether the gateway is on or not, and takes no credential while that is off.

**Cost.** With authentication and no gateway, the status page shows no usage.

**Tests.** `TestTheUsagePageKeepsToTheGatewaysSettings`.
