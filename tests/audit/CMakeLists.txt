add_layer_test(audit stormmesh_audit)
