# `pause_roles` delivered no victims in a stall

A model that ran 10,000 validators on 250 saturated hosts found that many hosts had received no schedule of victims, so that phase tested nothing.

The causes are from reading. Each host opened a connection to the first host every 400 ms, which is 625 a second, and gave each 2 s. The first host asked only its own first three nodes for the roles, with a timeout of 1 s, however far those lagged.

Each host now keeps one connection, on which the first host writes every change. The sources are nodes far apart, and change after a failed poll or ten polls without a new view.

`follower_gets_each_choice_over_one_connection` and `asks_nodes_of_other_hosts_while_its_sources_have_no_new_view` cover both. No stall of that size was run again.
