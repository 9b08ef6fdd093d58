# Files as users save them

A model testing the clients found four bugs with ordinary files. None of them shows any more on real processes, and no fix has a cost.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A group file in Windows-1252 created a collection with U+FFFD in its permanent name and URI. | The decoder's error flag was dropped. | The file is refused, with its cause. | `reads_utf_16_files_and_refuses_another_encoding` |
| Wallets and transaction files in UTF-16 were "invalid at column 1", although the manual allows that encoding. | The SDK only stripped a UTF-8 mark. | It uses the same decoder as the other inputs. | The same |
| Signing through a symbolic link replaced the link, and left its target unsigned. A wallet's update copied the seed into the link's directory. | The atomic rename went to the link's path. | An update resolves the path first. | `signs_the_target_of_a_symbolic_link` |
| The memo `thanks;=1+1` became a formula where spreadsheets split at semicolons. | Only the start of a memo was checked. | Each part after a semicolon is checked too. No spreadsheet was run. | `escapes_a_formula_at_the_start_and_after_a_semicolon` |
