# The supplied service made a store unreadable

A model testing storage ran a publisher under the service's `UMask=0077`. Its files had mode 0644, but its directories 0700, so no web server of another user could enter them. The documented path also lay inside the private state directory.

The publisher now adds the bits 0755 to each directory that it writes to. It leaves an existing `history_directory` itself alone, whose mode is the operator's access control. The service may write `/srv/dervanta-history`, which I could not run under systemd.

Another model found that a store behind a redirect failed with "expected 206". Redirects stay refused, because an untrusted store must not direct requests to other hosts, and the error and the manual now say so.

The tests are `opens_its_directories_to_other_users_but_not_an_existing_history_directory` and `takes_403_for_absence_only_beside_a_readable_manifest_and_names_a_redirect`.
