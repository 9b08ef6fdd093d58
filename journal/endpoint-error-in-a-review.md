# An endpoint's error could rewrite a review

A model testing clients answered the asset read of `transaction sign` with terminal control sequences. Two warnings printed the error unescaped, just before the review that the user confirms.

Warnings and notes that can hold foreign text now pass through `print_note`, which escapes them, and the names of fields are escaped like their values. `review_escapes_the_error_of_an_endpoint` shows it. The fix has no cost.
