# Two tests of an upgrade could bind one address

`test_upgrade.py` failed once with "address already in use". The sample of 262807e has the address 127.0.0.62, and the tests replaced only 127.0.0.1 by
their own. They now replace any such address.
