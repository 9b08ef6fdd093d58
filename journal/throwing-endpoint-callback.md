# A logging callback ended a send

A model testing the clients passed an `onEndpointError` that throws, with one node down. `executeOperation` threw after its payment was accepted, although an exception means that nothing was sent.

The client now ignores the callback's exceptions, in reads too, so a bug in the callback is silent. `an exception of onEndpointError does not end a send` shows it, and so does the reproduction.
